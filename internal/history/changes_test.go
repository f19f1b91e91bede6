package history

import (
	"slices"
	"strings"
	"testing"
)

// newFeedHistory returns three transactions and, as its last record, the correct batch of their changes. The third
// transaction writes the value that key "b" already has, so a replay cannot reveal its loss.
func newFeedHistory() []Record {
	one, two := NewValue([]byte("1")), NewValue([]byte("2"))
	var records []Record
	for index, operations := range [][]Operation{
		{{Kind: OperationSet, Key: "a", Value: one}, {Kind: OperationSet, Key: "b", Value: two}, {Kind: OperationSet, Key: "z", Value: one}},
		{{Kind: OperationDelete, Key: "a"}},
		{{Kind: OperationSet, Key: "b", Value: two}},
	} {
		id, startTS := string(rune('x'+index)), int64(10*index+10) // Times equal timestamps.
		records = append(records,
			Record{Kind: KindTransaction, ID: id, InvokeTime: startTS, ReturnTime: startTS, Timestamp: uint64(startTS), Operations: operations},
			Record{Kind: KindOutcome, ID: id, InvokeTime: startTS, ReturnTime: startTS + 2, Timestamp: uint64(startTS + 1), Status: StatusCommitted})
	}
	return append(records,
		Record{Kind: KindTimestamp, InvokeTime: 90, ReturnTime: 90, Timestamp: 90},
		Record{Kind: KindRead, InvokeTime: 90, ReturnTime: 90, Timestamp: 90, Scan: &Scan{}, Rows: []Row{{"b", two}, {"z", one}}, IsFinal: true},
		Record{
			Kind: KindChanges, InvokeTime: 91, ReturnTime: 91, Scan: &Scan{EndKey: "c"}, AfterTS: 5, Timestamp: 40, Rows: []Row{{"b", two}},
			Changes: []Change{
				{Key: "a", CommitTS: 11, Value: one, HasPreviousValue: true},
				{Key: "b", CommitTS: 11, Value: two, HasPreviousValue: true},
				{Key: "a", CommitTS: 21, PreviousValue: one, HasPreviousValue: true},
				{Key: "b", CommitTS: 31, Value: two, PreviousValue: two, HasPreviousValue: true},
			},
		})
}

func TestPlantedFeedBugsAreDetected(t *testing.T) {
	if result := Check(newFeedHistory(), testOptions); result.ViolationCount > 0 || result.ChangeCount != 4 {
		t.Fatalf("the correct history has %v: %v", result, result.GetError())
	}
	for name, test := range map[string]struct {
		plantBug        func(batch *Record)
		expectedMessage string
	}{
		"partial transaction": {func(b *Record) { b.Changes = b.Changes[1:] }, `lacks key="a"`},
		"lost rewrite":        {func(b *Record) { b.Changes = b.Changes[:3] }, `lacks key="b"`},
		"duplicate":           {func(b *Record) { b.Changes = slices.Insert(b.Changes, 0, b.Changes[0]) }, "repeated"},
		"key order":           {func(b *Record) { b.Changes[1], b.Changes[2] = b.Changes[2], b.Changes[1] }, "out of order"},
		"below the cursor":    {func(b *Record) { b.AfterTS = 11 }, "outside"},
		"above resolved":      {func(b *Record) { b.Timestamp = 30 }, "outside"},
		"outside the span":    {func(b *Record) { b.Scan.StartKey = "b" }, "outside"},
		"resolved regresses":  {func(b *Record) { b.AfterTS, b.Changes = 41, nil }, "backwards"},
		"wrong value":         {func(b *Record) { b.Changes[0].Value.Data = "9" }, `as "9"`},
		"wrong previous":      {func(b *Record) { b.Changes[2].PreviousValue = Value{} }, "as absent"},
		"wrong replay":        {func(b *Record) { b.Rows = nil }, `key="b" as absent`},
		"invented change":     {func(b *Record) { b.Changes = append(b.Changes, Change{Key: "a", CommitTS: 35}) }, "no write explains"},
	} {
		records := newFeedHistory()
		test.plantBug(&records[len(records)-1])
		if err := Check(records, testOptions).GetError(); err == nil || !strings.Contains(err.Error(), test.expectedMessage) {
			t.Errorf("%s: the violations are %v: expected %q", name, err, test.expectedMessage)
		}
	}
}
