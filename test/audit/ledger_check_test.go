package audit

import (
	"math"
	"slices"
	"strings"
	"testing"
)

// newValidLedger has a batch with two postings, a group with a lost reply, a plain batch, and a deletion between two statements.
func newValidLedger() *ledgerHistory {
	entries := []entry{{1, 101, 5}, {2, 102, 12}, {3, 104, 13}, {4, 103, 10}}
	return &ledgerHistory{
		Writes: []*writeRecord{
			{CommitTS: 10, Results: []value{}, Postings: []posting{{0, 101, 5, 1, 5}, {0, 102, 7, 2, 12}}},
			{CommitTS: 20, Postings: []posting{{ID: 103, Amount: -3}}},
			{CommitTS: 20, Results: []value{}, Postings: []posting{{0, 104, 1, 3, 13}}},
			{CommitTS: 30, Results: []value{}, Postings: []posting{{Balance: 10}}},
		},
		Deletions: []deletionRecord{{EndNumber: math.MaxInt64, InvokeTS: 12, ReturnTS: 14, IsComplete: true}},
		Statements: []statementRecord{
			{Timestamp: 11, Count: 2, Balance: 12, Entries: entries[:2]}, {Timestamp: 40, Count: 4, Balance: 10, Entries: entries[2:]},
		},
	}
}

func listLedgerViolations(ledger *ledgerHistory) []string {
	c := &checker{}
	c.checkLedger(ledger)
	return c.violations
}

func TestLedgerCheckerReportsEachAnomaly(t *testing.T) {
	if violations := listLedgerViolations(newValidLedger()); len(violations) > 0 {
		t.Fatalf("a valid ledger has the violations %q", violations)
	}
	for _, test := range []struct {
		name, expected string
		alter          func(l *ledgerHistory)
	}{
		{"repeated number", "sequenced results", func(l *ledgerHistory) { l.Writes[0].Postings[1].Number = 1 }},
		{"stale balance in a plain batch", "sequenced results", func(l *ledgerHistory) { l.Writes[3].Postings[0].Balance = 12 }},
		{"number taken by an abort", "statements", func(l *ledgerHistory) { l.Statements[1].Count++ }},
		{"lost amount", "statements", func(l *ledgerHistory) { l.Statements[1].Balance = 13 }},
		{"wrong appended result", "statements", func(l *ledgerHistory) { l.Statements[0].Entries[1].Balance = 5 }},
		{"wrong appended result after a lost reply", "statements", func(l *ledgerHistory) { l.Statements[1].Entries[1].Balance++ }},
		{"entry of an abort", "statements", func(l *ledgerHistory) { l.Statements[1].Entries[0].ID = 999 }},
		{"gap", "deletions", func(l *ledgerHistory) { l.Statements[1].Entries = l.Statements[1].Entries[:1] }},
		{"deleted later commit", "deletions", func(l *ledgerHistory) { l.Statements[1].Entries = nil }},
		{"deletion in an older snapshot", "deletions", func(l *ledgerHistory) { l.Statements[0].Entries = nil }},
		{"deletion past its end", "deletions", func(l *ledgerHistory) { l.Deletions[0].EndNumber = 2 }},
		{"row left by a deletion", "deletions", func(l *ledgerHistory) { l.Deletions[0].InvokeTS, l.Deletions[0].ReturnTS = 25, 26 }},
	} {
		ledger := newValidLedger()
		test.alter(ledger)
		violations := listLedgerViolations(ledger)
		if !slices.ContainsFunc(violations, func(violation string) bool { return strings.HasPrefix(violation, test.expected) }) {
			t.Errorf("%s has the violations %q: expected one of %q", test.name, violations, test.expected)
		}
	}
}
