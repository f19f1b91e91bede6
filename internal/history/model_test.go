package history

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

type plantedBug string

const (
	noBug                 plantedBug = "none"
	bugLostCommit         plantedBug = "an acknowledged commit is lost before the final read"
	bugPartialCommit      plantedBug = "a secondary key is not committed"
	bugReadsNewest        plantedBug = "reads ignore their timestamp"
	bugScanSkipsKey       plantedBug = "a scan skips a key"
	bugNoConflictCheck    plantedBug = "prewrite ignores newer commits"
	bugLockIgnored        plantedBug = "prewrite ignores lock records"
	bugInsertOverwrites   plantedBug = "insert overwrites"
	bugPrefetchedStart    plantedBug = "start timestamps are prefetched"
	bugAbortApplied       plantedBug = "an aborted transaction is applied"
	bugWrongResolution    plantedBug = "resolution contradicts the reads"
	bugServesDuringOutage plantedBug = "reads succeed without a majority"
	bugOracleRepeats      plantedBug = "the oracle repeats a timestamp"
	bugSplitDropsVersions plantedBug = "a split drops the newest versions of one half"
	bugReaderWaitsForTTL  plantedBug = "a reader waits for a lock's TTL"
	bugBatchAppliedTwice  plantedBug = "a batch is applied twice"
	bugBatchFailsOnOld    plantedBug = "a batch fails on an old value"
)

const modelKeyCount = 30

type modelVersion struct {
	ts    uint64
	value Value
}

// model is a single-threaded database with snapshot isolation that records its own history and may have one bug.
type model struct {
	bug          plantedBug
	random       *rand.Rand
	recorder     *Recorder
	lastTS       uint64
	versions     map[Key][]modelVersion
	lastCommitTS map[Key]uint64
}

func generateHistory(t testing.TB, seed uint64, stepCount int, bug plantedBug) []Record {
	var output bytes.Buffer
	m := &model{
		bug: bug, random: rand.New(rand.NewPCG(seed, 0)), recorder: NewRecorder(&output, "model"), lastTS: 100,
		versions: map[Key][]modelVersion{}, lastCommitTS: map[Key]uint64{},
	}
	startTimestamps := make([]uint64, 4)
	for range stepCount {
		switch index := m.random.IntN(len(startTimestamps)); {
		case startTimestamps[index] == 0:
			startTimestamps[index] = m.issueStartTimestamp()
		case m.random.IntN(3) > 0:
			m.readAt(startTimestamps[index])
		case m.random.IntN(4) == 0:
			m.commitGroup()
		default:
			m.commitTransaction(startTimestamps[index])
			startTimestamps[index] = 0
		}
	}
	m.dropVersions(bugLostCommit)
	m.scanAt(m.issueStartTimestamp(), Scan{}, true)
	records, err := ReadRecords(&output)
	if err != nil {
		t.Fatal(err)
	}
	return records
}

func (m *model) isTriggered(bug plantedBug) bool { return m.bug == bug && m.random.IntN(10) == 0 }

func (m *model) dropVersions(bug plantedBug) {
	for key, versions := range m.versions {
		if m.bug == bug && key >= "k15" && len(versions) > 0 {
			m.versions[key] = versions[:len(versions)-1]
		}
	}
}

func (m *model) issueStartTimestamp() uint64 {
	invokeTime := m.recorder.GetTime()
	if !m.isTriggered(bugOracleRepeats) {
		m.lastTS += 10
	}
	ts := m.lastTS
	if m.isTriggered(bugPrefetchedStart) {
		ts -= 11
	}
	m.recorder.Append(Record{Kind: KindTimestamp, InvokeTime: invokeTime, Timestamp: ts})
	return ts
}

func (m *model) drawKey() Key { return Key(fmt.Sprintf("k%02d", m.random.IntN(modelKeyCount))) }

func (m *model) getValue(key Key, ts uint64) Value {
	for _, version := range slices.Backward(m.versions[key]) {
		if version.ts <= ts {
			return version.value
		}
	}
	return Value{}
}

func (m *model) readAt(ts uint64) {
	if m.random.IntN(100) == 0 {
		m.dropVersions(bugSplitDropsVersions)
	}
	if m.random.IntN(4) == 0 {
		m.scanAt(ts, Scan{m.drawKey(), m.drawKey(), m.random.IntN(4), m.random.IntN(2) == 0}, false)
		return
	}
	outage := Record{Kind: KindRangeOutage, InvokeTime: m.recorder.GetTime(), Scan: &Scan{}}
	read := Record{Kind: KindRead, InvokeTime: m.recorder.GetTime(), Timestamp: ts, Keys: []Key{m.drawKey()}}
	if m.bug == bugReadsNewest {
		ts = math.MaxUint64
	}
	if value := m.getValue(read.Keys[0], ts); value.IsPresent {
		read.Rows = []Row{{read.Keys[0], value}}
	}
	if m.isTriggered(bugReaderWaitsForTTL) {
		read.ReturnTime = read.InvokeTime + int64(2*time.Hour)
	}
	hasOutage := m.random.IntN(20) == 0 && m.bug != bugReaderWaitsForTTL
	if hasOutage && m.bug != bugServesDuringOutage {
		read.Rows, read.Error = nil, "unavailable"
	}
	m.recorder.Append(read)
	if hasOutage {
		m.recorder.Append(outage)
	}
}

func (m *model) scanAt(ts uint64, scan Scan, isFinal bool) {
	read := Record{Kind: KindRead, InvokeTime: m.recorder.GetTime(), Timestamp: ts, Scan: &scan, IsFinal: isFinal}
	keys := slices.Sorted(maps.Keys(m.versions))
	if scan.IsReverse {
		slices.Reverse(keys)
	}
	for _, key := range keys {
		value := m.getValue(key, ts)
		isWithinLimit := scan.Limit == 0 || len(read.Rows) < scan.Limit
		if value.IsPresent && scan.containsKey(key) && isWithinLimit && !m.isTriggered(bugScanSkipsKey) {
			read.Rows = append(read.Rows, Row{key, value})
		}
	}
	m.recorder.Append(read)
}

func (m *model) commitTransaction(startTS uint64) {
	var operations []Operation
	outcome := Record{Kind: KindOutcome, Status: StatusCommitted}
	for _, key := range slices.Compact([]Key{m.drawKey(), m.drawKey()}) {
		kinds := []OperationKind{OperationSet, OperationSet, OperationInsert, OperationDelete, OperationLock}
		operation := Operation{Kind: kinds[m.random.IntN(len(kinds))], Key: key}
		if operation.Kind == OperationSet || operation.Kind == OperationInsert {
			operation.Value = NewValue(fmt.Appendf(nil, "\xff%%value-%d", startTS))
		}
		operations = append(operations, operation)
		if m.lastCommitTS[key] > startTS && m.bug != bugNoConflictCheck {
			outcome.Status = StatusAborted
		} else if operation.Kind == OperationInsert && m.getValue(key, startTS).IsPresent && m.bug != bugInsertOverwrites {
			outcome.Status, outcome.Failure = StatusAborted, &Failure{}
		}
	}
	outcome.ID, outcome.InvokeTime = m.recorder.AppendWrite(KindTransaction, startTS, operations), m.recorder.GetTime()
	isUnresolved := m.random.IntN(10) == 0
	if isUnresolved && m.random.IntN(2) == 0 {
		return
	}
	if outcome.Status == StatusCommitted || m.isTriggered(bugAbortApplied) {
		m.lastTS += 10
		for index, operation := range operations {
			if operation.isWrite() && (index == 0 || !m.isTriggered(bugPartialCommit)) {
				m.versions[operation.Key] = append(m.versions[operation.Key], modelVersion{m.lastTS, operation.Value})
			}
			if operation.isWrite() || m.bug != bugLockIgnored {
				m.lastCommitTS[operation.Key] = m.lastTS
			}
		}
	}
	if outcome.Status == StatusCommitted {
		outcome.Timestamp = m.lastTS
	}
	if !isUnresolved {
		m.recorder.Append(outcome)
	}
	if m.isTriggered(bugWrongResolution) {
		m.recorder.Append(Record{Kind: KindOutcome, ID: outcome.ID, InvokeTime: m.recorder.GetTime(), Status: StatusAborted})
	}
}

// commitGroup runs transfers between counters as one group. Some outcomes are resolved, so they lack a sequence.
func (m *model) commitGroup() {
	m.lastTS += 10
	getBalance := func(key Key, ts uint64) int64 {
		return int64(binary.BigEndian.Uint64([]byte(m.getValue(key, ts).Data + "\x00\x00\x00\x00\x00\x00\x00\x00")))
	}
	var outcomes []Record
	for sequence := range 1 + m.random.IntN(4) {
		amount, minimum := 1+m.random.Int64N(9), int64(-10)
		operations := []Operation{
			{Kind: OperationAdd, Key: Key(fmt.Sprint("n", m.random.IntN(3))), Delta: -amount, Minimum: &minimum},
			{Kind: OperationAdd, Key: Key(fmt.Sprint("n", m.random.IntN(3))), Delta: amount},
		}
		outcome := Record{Kind: KindOutcome, ID: m.recorder.AppendWrite(KindBatch, 0, operations)}
		outcome.InvokeTime = m.recorder.GetTime()
		if getBalance(operations[0].Key, m.lastTS)-amount < minimum ||
			m.bug == bugBatchFailsOnOld && getBalance(operations[0].Key, m.lastTS-500)-amount < minimum {
			outcome.Status, outcome.Failure = StatusAborted, &Failure{}
			outcomes = append(outcomes, outcome)
			continue
		}
		outcome.Status, outcome.Timestamp, outcome.Sequence = StatusCommitted, m.lastTS, &sequence
		if m.isTriggered(bugBatchAppliedTwice) {
			operations = slices.Repeat(operations, 2)
		}
		for _, operation := range operations {
			value := NewValue(binary.BigEndian.AppendUint64(nil, uint64(getBalance(operation.Key, m.lastTS)+operation.Delta)))
			m.versions[operation.Key] = append(m.versions[operation.Key], modelVersion{m.lastTS, value})
			outcome.Values = append(outcome.Values, value)
		}
		if outcome.Values = outcome.Values[:2]; m.random.IntN(5) == 0 {
			outcome.Sequence, outcome.Values = nil, nil
		}
		outcomes = append(outcomes, outcome)
	}
	for _, outcome := range outcomes {
		m.recorder.Append(outcome)
	}
}
