package audit

import (
	"cmp"
	"slices"
	"sort"
)

// expectedEntry is a committed posting with an entry, in the commit order of its wallet.
type expectedEntry struct {
	posting
	commitTS uint64
	total    int64 // The sum of the amounts up to it.
	// isOrdered is false if its commit has a batch whose reply was lost. The entries of that commit may then have any order.
	isOrdered bool
}

// checkLedger replays the postings in commit order, and compares every result and statement with that.
func (c *checker) checkLedger(ledger *ledgerHistory) {
	writes := slices.SortedFunc(slices.Values(ledger.Writes), func(a, b *writeRecord) int {
		return cmp.Or(cmp.Compare(a.CommitTS, b.CommitTS), cmp.Compare(a.Sequence, b.Sequence))
	})
	isUnordered := map[uint64]bool{}
	for _, write := range writes {
		isUnordered[write.CommitTS] = isUnordered[write.CommitTS] || write.StartTS == 0 && write.Results == nil
	}
	var entries [walletCount][]expectedEntry
	var totals [walletCount]int64
	for _, write := range writes {
		for _, p := range write.Postings {
			totals[p.Wallet] += p.Amount
			if p.Amount != 0 {
				entries[p.Wallet] = append(entries[p.Wallet], expectedEntry{p, write.CommitTS, totals[p.Wallet], !isUnordered[write.CommitTS]})
			}
			if number := int64(len(entries[p.Wallet])); !isUnordered[write.CommitTS] && (p.Balance != totals[p.Wallet] || p.Amount != 0 && p.Number != number) {
				c.reportViolation("sequenced results", "expected number=%d balance=%d for %+v in %+v", number, totals[p.Wallet], p, *write)
			}
		}
	}
	var deletions [walletCount][]deletionRecord
	for _, deletion := range ledger.Deletions {
		deletions[deletion.Wallet] = append(deletions[deletion.Wallet], deletion)
	}
	for _, statement := range ledger.Statements {
		visible := entries[statement.Wallet]
		visible = visible[:sort.Search(len(visible), func(index int) bool { return visible[index].commitTS > statement.Timestamp })]
		c.checkStatement(statement, visible)
		c.checkDeletions(statement, visible, deletions[statement.Wallet])
	}
}

// checkStatement checks the counter, the balance and each present entry.
func (c *checker) checkStatement(statement statementRecord, expected []expectedEntry) {
	var total int64
	if len(expected) > 0 {
		total = expected[len(expected)-1].total
	}
	if statement.Count != int64(len(expected)) || statement.Balance != total {
		c.reportViolation("statements", "expected count=%d balance=%d in %+v", len(expected), total, statement)
		return
	}
	isListed := map[uint64]bool{}
	for index, found := range statement.Entries {
		isValid := found.Number >= 1 && found.Number <= statement.Count && !isListed[found.ID]
		if isListed[found.ID] = true; isValid && expected[found.Number-1].isOrdered {
			isValid = found.ID == expected[found.Number-1].ID && found.Balance == expected[found.Number-1].total
		} else if isValid {
			c.skippedCount++
			matchIndex := slices.IndexFunc(expected, func(e expectedEntry) bool { return e.ID == found.ID })
			hasPrevious := index > 0 && statement.Entries[index-1].Number == found.Number-1
			isValid = matchIndex >= 0 && expected[matchIndex].commitTS == expected[found.Number-1].commitTS &&
				(!hasPrevious || statement.Entries[index-1].Balance+expected[matchIndex].Amount == found.Balance)
		}
		if !isValid {
			c.reportViolation("statements", "the entry %+v contradicts the postings in %+v", found, statement)
			return
		}
	}
}

// checkDeletions checks that an entry is absent only if a deletion may have covered it, and present only if none must have.
func (c *checker) checkDeletions(statement statementRecord, expected []expectedEntry, deletions []deletionRecord) {
	// Commit timestamps ascend with the numbers, so each deletion covers the first entries.
	countCovered := func(deletion deletionRecord, boundTS uint64) int64 {
		return min(deletion.EndNumber-1, int64(sort.Search(len(expected), func(index int) bool { return expected[index].commitTS > boundTS })))
	}
	var minDeletedCount, maxDeletedCount int64
	for _, deletion := range deletions {
		if deletion.InvokeTS < statement.Timestamp {
			maxDeletedCount = max(maxDeletedCount, countCovered(deletion, deletion.ReturnTS))
		}
		if deletion.IsComplete && deletion.ReturnTS < statement.Timestamp {
			minDeletedCount = max(minDeletedCount, countCovered(deletion, deletion.InvokeTS))
		}
	}
	deletedCount := int64(len(expected) - len(statement.Entries))
	if deletedCount < minDeletedCount || deletedCount > maxDeletedCount || len(statement.Entries) > 0 && statement.Entries[0].Number != deletedCount+1 {
		c.reportViolation("deletions", "expected all entries but the first %d to %d in %+v", minDeletedCount, maxDeletedCount, statement)
	}
}
