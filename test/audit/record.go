// Package audit records what clients send and receive through every interface of a cluster, on the same keys, and
// checks the record against the documented promises. It shares no code with internal/history, so a mistake in one
// checker does not hide a fault from the other. It injects no fault into the cluster: its caller does.
package audit

import (
	"encoding/binary"
	"hash/fnv"
	"math"
	"sync"
	"time"
)

// value is what a key holds: the number itself for 8 bytes, and a hash for any other length.
type value struct {
	IsPresent bool
	Number    int64
}

func newValue(content []byte, isPresent bool) value {
	if !isPresent {
		return value{}
	} else if len(content) == 8 {
		return value{true, int64(binary.BigEndian.Uint64(content))}
	}
	hash := fnv.New64a()
	hash.Write(content)
	return value{true, int64(hash.Sum64())}
}

// interval is the time between a call and its return, on the recorder's monotonic clock.
type interval struct{ Invoke, Return time.Duration }

type operationKind int

const (
	operationSet operationKind = iota
	operationInsert
	operationDelete
	operationLock
	operationCompare
	operationRequire
	operationAdd
	operationDebit // An addition with the minimum 0.
)

type operation struct {
	Kind    operationKind
	Key     int
	Operand value
	content []byte // Of Operand. It is dropped after the call.
}

// applyOperation is the model of an operation. It returns the key's next value, and whether the condition holds.
func applyOperation(o operation, current value) (next value, isSatisfied bool) {
	switch o.Kind {
	case operationSet:
		return o.Operand, true
	case operationInsert:
		return o.Operand, !current.IsPresent
	case operationDelete:
		return value{}, true
	case operationCompare:
		return current, current == o.Operand
	case operationRequire:
		return current, current.IsPresent
	case operationAdd, operationDebit:
		sum := current.Number + o.Operand.Number
		isOverflow := (sum < current.Number) != (o.Operand.Number < 0)
		return value{true, sum}, !isOverflow && (o.Kind == operationAdd || sum >= 0)
	}
	return current, true
}

// writeRecord is a transaction or batch that committed or failed a condition. An aborted write leaves no record, so any
// effect of it contradicts a read.
type writeRecord struct {
	interval
	Interface  string
	Postings   []posting // In a batch, they precede Operations.
	Operations []operation
	StartTS    uint64 // 0 for a batch.
	CommitTS   uint64
	Sequence   int
	Results    []value // Of a batch. Nil if its outcome was resolved, which also leaves Sequence unknown.
	Failure    *conditionFailure
}

type conditionFailure struct {
	Index int    // 0 for a transaction, whose error does not name the insert.
	Found *value // Nil if the interface omitted it.
}

// newestTimestamp makes a TiKV client read the newest data.
const newestTimestamp = math.MaxUint64

// readRecord is a read of Keys or, without Keys, a scan of [StartKey, EndKey).
type readRecord struct {
	interval
	Interface        string
	Timestamp        uint64      // Or newestTimestamp.
	OwnWrites        []operation // What the reading transaction had buffered.
	Keys             []int
	StartKey, EndKey int
	Limit            int
	IsReverse        bool
	Rows             []row // Present keys only, in the order of Keys or of the scan.
}

type row struct {
	Key   int
	Value value
}

// timestampRecord is a start or snapshot timestamp that the cluster chose during the interval.
type timestampRecord struct {
	interval
	Interface string
	Timestamp uint64
}

// outageRecord is a time during which the oracle, or every range, had no live majority.
type outageRecord struct {
	interval
	IsOracle bool
}

// history is the record of one round. No write is undecided at its start or its end.
type history struct {
	Initial      []value
	Writes       []*writeRecord
	Reads        []*readRecord
	Timestamps   []timestampRecord
	Outages      []outageRecord
	Feeds        []*feedRecord
	StandbyReads []*readRecord // In order. Their timestamps are those of the standby.
}

type recorder struct {
	startTime  time.Time
	mutex      sync.Mutex
	history    history
	ledger     ledgerHistory
	counts     map[string]int
	failures   []string
	markerKeys [][]byte // Of the committed batches of all rounds.
}

func (r *recorder) getTime() time.Duration { return time.Since(r.startTime) }

func appendRecord[Record any](r *recorder, records *[]Record, record Record, counterName string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	*records = append(*records, record)
	r.counts[counterName]++
}

func (r *recorder) incrementCount(counterName string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.counts[counterName]++
}

func (r *recorder) recordFailure(message string) { appendRecord(r, &r.failures, message, "failures") }

func (r *recorder) recordTimestamp(interfaceName string, invokeTime time.Duration, timestamp uint64) {
	record := timestampRecord{interval{invokeTime, r.getTime()}, interfaceName, timestamp}
	appendRecord(r, &r.history.Timestamps, record, "timestamps")
}
