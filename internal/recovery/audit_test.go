package recovery

import (
	"testing"

	"github.com/perkv/perkv/internal/kv"
)

func TestListBeyondItsLimitIsMarkedAndKeepsTheLatestTransactions(t *testing.T) {
	const incompleteTS, lastTS = 1, maxListedCount + 10
	search := &transactionSearch{Audit: &Audit{}, kindsByStartTS: map[kv.Timestamp]recordKinds{incompleteTS: hasSecondaryCommit}}
	for startTS := kv.Timestamp(incompleteTS + 1); startTS <= lastTS; startTS++ {
		search.kindsByStartTS[startTS] = hasCommit | hasLateCommit
	}
	selected := search.selectTransactions()
	if len(selected) != maxListedCount || selected[0] != incompleteTS || selected[len(selected)-1] != lastTS {
		t.Errorf("%d transactions from %d to %d: expected the incomplete one and the latest, up to %d", len(selected), selected[0], selected[len(selected)-1], lastTS)
	}
	if !search.IsAuditTruncated || search.UnverifiedTransactionCount != lastTS-1 || len(search.listLiveSpans()) != 0 {
		t.Errorf("audit=%+v: expected is_audit_truncated, %d unverified transactions and no live span", search.Audit, lastTS-1)
	}
}

func TestLiveKeysBeyondTheLimitPutEveryKeyInDoubt(t *testing.T) {
	search := &transactionSearch{Audit: &Audit{}, kindsByStartTS: map[kv.Timestamp]recordKinds{}}
	for startTS := range kv.Timestamp(maxListedCount + 1) {
		search.kindsByStartTS[startTS] = hasRollback | hasRebuiltRollback | hasFencedRollback
	}
	search.selectTransactions()
	if spans := search.listLiveSpans(); len(spans) != 1 || len(spans[0].StartKey)+len(spans[0].EndKey) != 0 || !search.IsAuditTruncated {
		t.Errorf("spans=%+v is_audit_truncated=%t: expected the whole key space, and the mark", spans, search.IsAuditTruncated)
	}
}

func TestUnconfirmedTransactionsDoNotDisplaceAnIncompleteOneOrALiveKey(t *testing.T) {
	search := &transactionSearch{Audit: &Audit{}, kindsByStartTS: map[kv.Timestamp]recordKinds{
		1: hasSecondaryCommit, 2: hasRollback | hasRebuiltRollback | hasFencedRollback,
	}}
	for index := range kv.Timestamp(maxListedCount) {
		search.kindsByStartTS[3+index] = hasCommit | hasUnconfirmedCommit
	}
	if selected := search.selectTransactions(); selected[0] != 1 || selected[1] != 2 || !search.IsAuditTruncated {
		t.Errorf("selected[:2]=%v is_audit_truncated=%t: expected [1 2] and true", selected[:2], search.IsAuditTruncated)
	}
}

// Live ranges commit during an outage, and only the transactions from before it can have lost keys.
func TestCommitsDuringAnOutageDoNotDisplaceTheEarliestTransactions(t *testing.T) {
	search := &transactionSearch{Audit: &Audit{}, kindsByStartTS: map[kv.Timestamp]recordKinds{}}
	for startTS := range kv.Timestamp(2 * maxListedCount) {
		search.kindsByStartTS[startTS] = hasCommit | hasLateCommit
	}
	const expectedTS = maxListedCount/2 - 1
	if selected := search.selectTransactions(); selected[expectedTS] != expectedTS {
		t.Errorf("selected[0]=%d: expected every start_ts from 0 to %d", selected[0], expectedTS)
	}
}
