package history

import (
	"slices"
	"strings"
	"testing"
)

// newStatementHistory returns three deposits of 10, of which the last is aborted, and a final statement as the last record.
func newStatementHistory() (records []Record) {
	encodeValue := func(prefix string, number int64) Value { return Value{prefix + encodeInt64(number), true} }
	for index, id := range []string{"first", "second", "aborted"} {
		number := int64(index + 1)
		outcome := Record{Kind: KindOutcome, ID: id, InvokeTime: 10*number + 1, ReturnTime: 10*number + 2, Status: StatusAborted}
		if id != "aborted" {
			outcome.Status, outcome.Timestamp = StatusCommitted, uint64(10*number)
		}
		records = append(records, outcome, Record{Kind: KindBatch, ID: id, InvokeTime: 10 * number, ReturnTime: 10 * number, Operations: []Operation{
			{Kind: OperationAdd, Key: "balance", Delta: 10},
			{Kind: OperationAdd, Key: "count", Delta: 1, Row: &SequencedRow{KeyPrefix: "row/", Value: Value{id, true}}},
		}})
	}
	return append(records, Record{
		Kind: KindRead, InvokeTime: 50, ReturnTime: 51, Timestamp: 50, IsFinal: true,
		Keys: []Key{"count", "balance"}, Rows: []Row{{"count", encodeValue("", 2)}, {"balance", encodeValue("", 20)}},
		Statement: &Statement{KeyPrefix: "row/", Rows: []Row{
			{Key("row/" + encodeInt64(2)), encodeValue("second", 20)}, {Key("row/" + encodeInt64(1)), encodeValue("first", 10)},
		}},
	})
}

func TestPlantedStatementBugsAreDetected(t *testing.T) {
	if err := Check(newStatementHistory(), Options{}).GetError(); err != nil {
		t.Fatalf("the valid history fails: %v", err)
	}
	replaceValue := func(id string, balance int64) func([]Row) []Row {
		return func(rows []Row) []Row { return []Row{rows[0], {rows[1].Key, Value{id + encodeInt64(balance), true}}} }
	}
	for expectedMessage, corruptRows := range map[string]func([]Row) []Row{
		"expected the row with number=2": func(rows []Row) []Row { return rows[1:] },
		"expected the row with number=0": func(rows []Row) []Row { return append(rows, Row{Key("row/" + encodeInt64(0)), rows[1].Value}) },
		"starts after number=1":          func(rows []Row) []Row { return rows[:1] },
		"which also has number=2":        replaceValue("second", 10),
		"status=aborted":                 replaceValue("aborted", 10),
		"which no batch inserts":         replaceValue("unknown", 10),
		"ends with balance=10":           replaceValue("first", 0),
	} {
		records := newStatementHistory()
		statement := records[len(records)-1].Statement
		statement.Rows = corruptRows(slices.Clone(statement.Rows))
		if err := Check(records, Options{}).GetError(); err == nil || !strings.Contains(err.Error(), expectedMessage) {
			t.Errorf("err=%v: expected a violation with %q", err, expectedMessage)
		}
	}
}
