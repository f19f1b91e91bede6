package history

import (
	"slices"
	"testing"
)

func TestLoadWritesExactlyTheKeysWithoutAValueOrALaterVersion(t *testing.T) {
	const snapshotTS = 50
	absent, old, loaded := Value{}, NewValue([]byte("old")), NewValue([]byte("loaded"))
	// Times equal timestamps. The commit follows startTS at once, unless status is StatusUnknown.
	newWrite := func(kind Kind, operationKind OperationKind, value Value, startTS int64, status Status) []Record {
		id := string(rune(startTS))
		outcome := Record{Kind: KindOutcome, ID: id, InvokeTime: startTS, ReturnTime: startTS + 9, Status: status}
		if kind != KindLoad && status == StatusCommitted {
			outcome.Timestamp = uint64(startTS + 1)
		}
		return []Record{outcome, {
			Kind: kind, ID: id, InvokeTime: startTS, ReturnTime: startTS, Timestamp: uint64(startTS),
			Operations: []Operation{{Kind: operationKind, Key: "a", Value: value}},
		}}
	}
	newSet := func(startTS int64) []Record {
		return newWrite(KindTransaction, OperationSet, old, startTS, StatusCommitted)
	}
	newSetAndDelete := func(startTS int64, status Status) []Record {
		return append(newSet(10), newWrite(KindTransaction, OperationDelete, absent, startTS, status)...)
	}
	skippedLoad := newWrite(KindLoad, OperationInsert, NewValue([]byte("skipped")), 30, StatusCommitted)
	for name, test := range map[string]struct {
		others      []Record
		loadStatus  Status
		validValues []Value
	}{
		"new key":                     {nil, StatusCommitted, []Value{loaded}},
		"failed load":                 {nil, StatusUnknown, []Value{loaded, absent}},
		"present key":                 {newSet(10), StatusCommitted, []Value{old}},
		"present key and failed load": {newSet(10), StatusUnknown, []Value{old}},
		"present key, loaded twice":   {append(newSet(10), skippedLoad...), StatusCommitted, []Value{old}},
		"earlier delete":              {newSetAndDelete(30, StatusCommitted), StatusCommitted, []Value{loaded}},
		"aborted delete":              {newSetAndDelete(30, StatusAborted), StatusCommitted, []Value{old}},
		"unresolved delete":           {newSetAndDelete(30, StatusUnknown), StatusCommitted, []Value{old, loaded, absent}},
		"later delete":                {newSetAndDelete(snapshotTS+1, StatusCommitted), StatusCommitted, []Value{absent}},
		"later set":                   {newSet(snapshotTS + 1), StatusCommitted, []Value{old}},
	} {
		for _, value := range []Value{absent, old, loaded} {
			read := Record{Kind: KindRead, InvokeTime: 90, ReturnTime: 90, Timestamp: 90, Keys: []Key{"a"}, IsFinal: true}
			if value.IsPresent {
				read.Rows = []Row{{"a", value}}
			}
			result := Check(slices.Concat(test.others, newWrite(KindLoad, OperationInsert, loaded, snapshotTS, test.loadStatus),
				[]Record{{Kind: KindTimestamp, InvokeTime: 90, ReturnTime: 90, Timestamp: 90}, read}), testOptions)
			isValid := slices.Contains(test.validValues, value)
			if isValid != (result.ViolationCount == 0) || hasViolation(result, WellFormedHistory) {
				t.Errorf("%s: final value=%v has the violations %v: expected is_valid=%t", name, value, result.GetError(), isValid)
			}
		}
	}
}
