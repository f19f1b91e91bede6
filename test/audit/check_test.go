package audit

import (
	"math"
	"slices"
	"strings"
	"testing"
)

// newValidHistory has a transaction, a group of two batches, a failed batch, a read and a scan, one after another.
// A feed and a standby follow them.
func newValidHistory() *history {
	number := func(n int64) value { return value{true, n} }
	add := func(kind operationKind, n int64) []operation { return []operation{newNumberOperation(kind, 0, n)} }
	return &history{
		Initial: []value{number(5), {}},
		Writes: []*writeRecord{
			{interval: interval{3, 4}, StartTS: 10, CommitTS: 20, Operations: []operation{
				newNumberOperation(operationSet, 0, 7), newNumberOperation(operationInsert, 1, 99),
			}},
			{interval: interval{5, 6}, CommitTS: 30, Operations: add(operationAdd, 1), Results: []value{number(8)}},
			{interval: interval{5, 6}, CommitTS: 30, Sequence: 1, Operations: add(operationDebit, -8), Results: []value{number(0)}},
			{interval: interval{7, 8}, Operations: add(operationDebit, -9), Failure: &conditionFailure{0, new(number(0))}},
		},
		Reads: []*readRecord{
			{interval: interval{1, 2}, Timestamp: 10, Keys: []int{0, 1}, Rows: []row{{0, number(5)}}},
			{interval: interval{9, 10}, Timestamp: 40, EndKey: 2, IsReverse: true, Rows: []row{{1, number(99)}, {0, number(0)}}},
		},
		Timestamps: []timestampRecord{{interval{1, 2}, "", 10}, {interval{9, 10}, "", 40}},
		Feeds: []*feedRecord{{EndKey: 2, AfterTS: 10, Batches: []changeBatch{
			{[]change{{0, 20, number(7), number(5)}, {1, 20, number(99), value{}}}, 25}, {[]change{{0, 30, number(0), number(7)}}, 40},
		}}},
		StandbyReads: []*readRecord{{Rows: []row{{0, number(5)}}}, {Rows: []row{{0, number(7)}, {1, number(99)}}}},
	}
}

func TestCheckerReportsEachAnomaly(t *testing.T) {
	if violations := checkHistory(newValidHistory()).violations; len(violations) > 0 {
		t.Fatalf("a valid history has the violations %q", violations)
	}
	for _, test := range []struct {
		name, expected string
		alter          func(h *history)
	}{
		{"lost commit", "snapshots", func(h *history) { h.Reads[1].Rows = h.Reads[1].Rows[1:] }},
		{"visible abort", "snapshots", func(h *history) { h.Writes[0].Operations = h.Writes[0].Operations[:1] }},
		{"read of a later commit", "snapshots", func(h *history) { h.Reads[0].Rows[0].Value.Number = 7 }},
		{"scan out of order", "snapshots", func(h *history) { slices.Reverse(h.Reads[1].Rows) }},
		{"scan past its limit", "snapshots", func(h *history) { h.Reads[1].Limit = 1 }},
		{"resolved batch applied twice", "snapshots", func(h *history) {
			h.Writes[1].Results, h.Reads[1].Rows[1].Value.Number = nil, 1
		}},
		{"lost update", "isolation", func(h *history) { h.Writes[0].CommitTS = 35 }},
		{"insert over a value", "conditions", func(h *history) { h.Initial[1].IsPresent = true }},
		{"overdraft", "conditions", func(h *history) { h.Writes[1].Sequence = 2 }},
		{"overflow", "conditions", func(h *history) {
			h.Writes[1].Operations[0].Operand.Number, h.Writes = math.MaxInt64, h.Writes[:2]
		}},
		{"wrong result", "batch results", func(h *history) { h.Writes[1].Results[0].Number++ }},
		{"shared sequence", "batch order", func(h *history) { h.Writes[2].Sequence = 0 }},
		{"stale failure", "failed conditions", func(h *history) { h.Writes[3].Failure.Found.Number = 8 }},
		{"failed insert of an absent key", "failed conditions", func(h *history) {
			h.Writes = append(h.Writes, &writeRecord{
				interval: interval{1, 2}, StartTS: 10, Operations: h.Writes[0].Operations, Failure: &conditionFailure{},
			})
		}},
		{"failure on a part of a transaction", "failed conditions", func(h *history) {
			h.Writes = append(h.Writes, &writeRecord{interval: interval{3, 4}, Failure: &conditionFailure{Index: 1}, Operations: []operation{
				newNumberOperation(operationInsert, 1, 98), newNumberOperation(operationCompare, 0, 5),
			}})
		}},
		{"omitted change", "feed gaps", func(h *history) { h.Feeds[0].Batches[1].Changes = nil }},
		{"change after its resolved timestamp", "feed order", func(h *history) { h.Feeds[0].Batches[0].ResolvedTS = 30 }},
		{"changes out of order", "feed order", func(h *history) { slices.Reverse(h.Feeds[0].Batches[0].Changes) }},
		{"change inside a group", "feed values", func(h *history) { h.Feeds[0].Batches[1].Changes[0].Value.Number = 8 }},
		{"wrong previous value", "feed values", func(h *history) { h.Feeds[0].Batches[1].Changes[0].Previous.Number = 5 }},
		{"part of a transaction on the standby", "standby", func(h *history) { h.StandbyReads[1].Rows[0].Value.Number = 5 }},
		{"standby that goes back", "standby", func(h *history) { slices.Reverse(h.StandbyReads) }},
		{"own write not seen", "snapshots", func(h *history) { h.Reads[0].OwnWrites = h.Writes[0].Operations }},
		{"stale read of the newest data", "snapshots", func(h *history) {
			h.Reads[0].interval, h.Reads[0].Timestamp = interval{7, 8}, newestTimestamp
		}},
		{"read ahead of the oracle", "future timestamps", func(h *history) { h.Reads[1].interval = interval{7, 8} }},
		{"stale snapshot", "real time", func(h *history) { h.Timestamps[1].Timestamp = 25 }},
		{"repeated timestamp", "timestamps", func(h *history) { h.Timestamps = append(h.Timestamps, h.Timestamps[0]) }},
		{"read without a majority", "majority", func(h *history) { h.Outages = []outageRecord{{interval{8, 11}, false}} }},
	} {
		h := newValidHistory()
		test.alter(h)
		violations := checkHistory(h).violations
		if !slices.ContainsFunc(violations, func(v string) bool { return strings.HasPrefix(v, test.expected+":") }) {
			t.Errorf("%s: got the violations %q: expected one of the kind %q", test.name, violations, test.expected)
		}
	}
}
