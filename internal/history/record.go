// Package history records what clients sent and received, and checks the record against the database's promises.
// It knows nothing of the servers or of any front end.
//
// A history is a sequence of JSON lines in any order; the files of several processes are checked together.
// The caller's obligations:
//  1. The keys are absent when the history starts, and every write to them is recorded.
//  2. A transaction or batch is recorded before it is sent, so that a process may die at any time.
//  3. All recorders read one clock, to within Options.ClockUncertainty.
//  4. The history ends with final reads that cover every written key.
//  5. A load's values are unique, and other writes only set or delete its keys.
package history

import (
	"encoding/json"
	"fmt"
	"net/url"

	"github.com/cespare/xxhash/v2"
)

// FormatVersion identifies the format of the lines. Within a version, fields are only added.
const FormatVersion = 1

// Kind is the type of a Record.
type Kind string

// The kinds of records, each with the fields that it uses besides InvokeTime and ReturnTime.
const (
	KindHeader       Kind = "header"        // Version. The first line of a file.
	KindTimestamp    Kind = "timestamp"     // Timestamp, which the oracle issued during the call.
	KindRead         Kind = "read"          // Timestamp, Keys or Scan, Rows or Error, Operations, IsFinal, Statement.
	KindTransaction  Kind = "transaction"   // ID, Timestamp (the start), Operations (one for each key).
	KindBatch        Kind = "batch"         // ID, Operations.
	KindLoad         Kind = "load"          // ID, Timestamp (the snapshot), Operations (inserts). Its outcome has no Timestamp.
	KindOutcome      Kind = "outcome"       // ID, Status, Timestamp (the commit), Sequence, Values, Failure, Error.
	KindChanges      Kind = "changes"       // Scan, AfterTS, Timestamp (the resolved one), Changes, Rows (the span after their replay).
	KindRevert       Kind = "revert"        // Scan, Revert, and either Timestamp (the start) and the written Keys, or IsFinal and the reported Keys.
	KindRangeOutage  Kind = "range_outage"  // Scan: no range in that span had a live majority during the interval.
	KindOracleOutage Kind = "oracle_outage" // The meta group had no live majority during the interval.
	KindFault        Kind = "fault"         // Error describes a fault. Reads may be slow during the interval.
)

// Status is the outcome of a transaction or batch, as the commit call or a later resolution reported it.
type Status string

// The outcomes. A transaction or batch without a KindOutcome record has StatusUnknown. So has a failed load.
const (
	StatusCommitted Status = "committed"
	StatusAborted   Status = "aborted"
	StatusUnknown   Status = "unknown"
)

// OperationKind is the type of an Operation.
type OperationKind string

// The operations. OperationLock occurs only in transactions, and the last three only in batches.
const (
	OperationSet     OperationKind = "set"
	OperationInsert  OperationKind = "insert"
	OperationDelete  OperationKind = "delete"
	OperationLock    OperationKind = "lock"
	OperationCompare OperationKind = "compare"
	OperationRequire OperationKind = "require"
	OperationAdd     OperationKind = "add"
)

// Record is one line of a history. Times are Unix nanoseconds.
type Record struct {
	Kind       Kind   `json:"kind"`
	Version    int    `json:"version,omitempty"`
	ID         string `json:"id,omitempty"`
	InvokeTime int64  `json:"invoke,omitempty"`
	ReturnTime int64  `json:"return,omitempty"`
	Timestamp  uint64 `json:"ts,omitempty,string"`
	// Operations of a read are the writes that its transaction had buffered.
	Operations []Operation `json:"operations,omitempty"`
	Keys       []Key       `json:"keys,omitempty"`
	Scan       *Scan       `json:"scan,omitempty"`
	Rows       []Row       `json:"rows,omitempty"` // The keys that were found. A scan lists them as they arrived.
	// IsFinal marks a read that began after the last fault and the last write, or an unknown outcome that is decided
	// but too old to be reported.
	IsFinal bool `json:"final,omitempty"`
	// IsRetained marks the resolution of a token that is younger than the outcome retention.
	IsRetained bool       `json:"retained,omitempty"`
	Status     Status     `json:"status,omitempty"`
	Sequence   *int       `json:"sequence,omitempty"` // Nil if the front end did not report it.
	Values     []Value    `json:"values,omitempty"`   // Nil if the front end did not report them.
	Failure    *Failure   `json:"failure,omitempty"`
	Error      string     `json:"error,omitempty"`
	AfterTS    uint64     `json:"after_ts,omitempty,string"` // The consumer's cursor before the batch of Changes.
	Changes    []Change   `json:"changes,omitempty"`
	Statement  *Statement `json:"statement,omitempty"`
	Revert     *Revert    `json:"revert,omitempty"`
}

// Operation is one step of a transaction or batch.
type Operation struct {
	Kind    OperationKind `json:"kind"`
	Key     Key           `json:"key"`
	Value   Value         `json:"value,omitzero"` // The new value, or the one that OperationCompare expects.
	Delta   int64         `json:"delta,omitempty"`
	Minimum *int64        `json:"minimum,omitempty"`
	Row     *SequencedRow `json:"row,omitempty"`
}

// Failure reports that an abort was due to the data: a key existed or a condition failed.
type Failure struct {
	Index int    `json:"index"`           // The failed operation of a batch. Unused for a transaction.
	Value *Value `json:"value,omitempty"` // The value on which the operation failed. Nil if absent or not reported.
}

// Scan is a key span, and the options of a scan over it.
type Scan struct {
	StartKey  Key  `json:"start"`
	EndKey    Key  `json:"end"` // Exclusive. Empty means unbounded.
	Limit     int  `json:"limit,omitempty"`
	IsReverse bool `json:"reverse,omitempty"`
}

func (s Scan) containsKey(key Key) bool {
	return key >= s.StartKey && (s.EndKey == "" || key < s.EndKey)
}

// Row is a key that a read found.
type Row struct {
	Key   Key   `json:"key"`
	Value Value `json:"value"`
}

// Key holds arbitrary bytes. It is percent-encoded in JSON.
type Key string

// MarshalText implements encoding.TextMarshaler.
func (k Key) MarshalText() ([]byte, error) {
	text := make([]byte, 0, len(k))
	for _, character := range []byte(k) {
		if character < ' ' || character > '~' || character == '%' {
			text = fmt.Appendf(text, "%%%02X", character)
		} else {
			text = append(text, character)
		}
	}
	return text, nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (k *Key) UnmarshalText(text []byte) error {
	decoded, err := url.PathUnescape(string(text))
	*k = Key(decoded)
	return err
}

// Value is the content of a key. The zero value is an absent key. In JSON it is null or a percent-encoded string.
type Value struct {
	Data      string
	IsPresent bool
}

const maxVerbatimValueSize = 48

// NewValue returns the present Value for data. A long value is replaced by its prefix, length and hash.
func NewValue(data []byte) Value {
	if len(data) <= maxVerbatimValueSize {
		return Value{string(data), true}
	}
	return Value{fmt.Sprintf("%s...(length=%d hash=%016x)", data[:24], len(data), xxhash.Sum64(data)), true}
}

// MarshalJSON implements json.Marshaler.
func (v Value) MarshalJSON() ([]byte, error) {
	if !v.IsPresent {
		return []byte("null"), nil
	}
	return json.Marshal(Key(v.Data))
}

// UnmarshalJSON implements json.Unmarshaler.
func (v *Value) UnmarshalJSON(text []byte) error {
	v.IsPresent = string(text) != "null"
	return json.Unmarshal(text, (*Key)(&v.Data))
}

func (v Value) String() string {
	if !v.IsPresent {
		return "absent"
	}
	return fmt.Sprintf("%q", v.Data)
}
