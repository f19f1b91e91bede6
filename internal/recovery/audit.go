package recovery

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const (
	// maxAuditedCount bounds the memory of an audit to about 200 MiB, and maxListedCount its second pass and its report.
	maxAuditedCount   = 8 << 20
	maxListedCount    = 100_000
	maxCollectedCount = 1 << 20 // Further transactions, from below the GC safe point.
	maxReportedKeys   = 16      // Of one transaction.
)

// Audit lists the transactions that have committed on some keys, and have or may have lost others. A transaction that is lost on every
// key has left nothing to list.
type Audit struct {
	// AuditedAfterTS is the exclusive lower bound on the commit timestamps that the search has covered entirely. It is at least the GC
	// safe point. Of the earlier transactions in doubt, it lists those as unverified that still have a commit record.
	AuditedAfterTS          kv.Timestamp `json:"audited_after_ts,string"`
	AuditedTransactionCount int          `json:"audited_transaction_count"` // The committed transactions that the search has checked.
	IsAuditTruncated        bool         `json:"is_audit_truncated"`        // There were too many to check or to list, or GC has deleted some.
	// IncompleteTransactions have records that contradict each other.
	IncompleteTransactions []Transaction `json:"incomplete_transactions"`
	// UnverifiedTransactions started before the rebuild of a span, and committed after the last commit that it has kept, so they may have
	// lost keys there. No record lists the keys of a transaction. They are the earliest and the latest of UnverifiedTransactionCount.
	UnverifiedTransactions     []Transaction `json:"unverified_transactions"`
	UnverifiedTransactionCount int           `json:"unverified_transaction_count"`
	// UnconfirmedTransactions may have been decided by log entries that no quorum is known to have accepted. Each may have been acknowledged,
	// or may have failed for its caller. It can be in another list too.
	UnconfirmedTransactions []Transaction `json:"unconfirmed_transactions"`
}

// Transaction describes the surviving records of a transaction.
type Transaction struct {
	StartTS           kv.Timestamp `json:"start_ts,string"`
	CommitTS          kv.Timestamp `json:"commit_ts,string"`
	CommittedKeyCount int          `json:"committed_key_count"`
	CommittedKeys     []Key        `json:"committed_keys"`   // At most maxReportedKeys of them.
	UncommittedKeys   []Key        `json:"uncommitted_keys"` // Those that have a rollback record. Others may have left none.
}

// recordKinds is a set of pb.TransactionRecordKind, and of the flags that follow those.
type recordKinds uint8

const (
	hasCommit          recordKinds = 1 << pb.TransactionRecordKind_TRANSACTION_RECORD_KIND_COMMIT
	hasSecondaryCommit recordKinds = 1 << pb.TransactionRecordKind_TRANSACTION_RECORD_KIND_SECONDARY_COMMIT
	hasRollback        recordKinds = 1 << pb.TransactionRecordKind_TRANSACTION_RECORD_KIND_ROLLBACK
	hasPrimaryLock     recordKinds = 1 << pb.TransactionRecordKind_TRANSACTION_RECORD_KIND_PRIMARY_LOCK

	hasRebuiltRollback   recordKinds = 1 << 4 // A key in a rebuilt span is rolled back, or a later rebuild may have lost that record.
	hasFencedRollback    recordKinds = 1 << 5 // A key outside those spans was rolled back after the fence.
	hasUnconfirmedCommit recordKinds = 1 << 6 // The primary is in a rebuilt span, and has committed at or above its unconfirmed_ts.
	hasLateCommit        recordKinds = 1 << 7 // The commit timestamp is above the last_commit_ts of a window whose rebuild followed the start.
)

func (k recordKinds) isCommitted() bool { return k&(hasCommit|hasSecondaryCommit) != 0 }

// isIncomplete reports whether a key has committed although the primary has not, or although another key is rolled back.
func (k recordKinds) isIncomplete() bool {
	return k.isCommitted() && (k&hasCommit == 0 || k&(hasRollback|hasPrimaryLock) != 0)
}

// mayHaveLostLiveKeys reports whether the locks of the transaction in live ranges may have been rolled back because its commit was lost.
func (k recordKinds) mayHaveLostLiveKeys() bool {
	return k&hasRebuiltRollback != 0 && k&hasFencedRollback != 0
}

// transactionSearch fills an Audit, and finds the keys of live ranges that may have lost a commit.
type transactionSearch struct {
	*Audit
	firstEpoch uint32
	bounds     Bounds        // Of the rebuilt spans.
	windows    searchWindows // Of the rebuilt spans.

	kindsByStartTS map[kv.Timestamp]recordKinds
	// liveKeys maps each such key to the lowest start timestamp of its transactions.
	liveKeys           map[string]kv.Timestamp
	hasOmittedLiveKeys bool
}

// searchRanges checks the transactions that committed after a span's CompleteTS and started before its rebuild, none of which has a lock.
// Its second pass collects the keys.
func (s *transactionSearch) searchRanges(ctx context.Context, r *Ranges, safePoint kv.Timestamp) error {
	s.AuditedAfterTS, s.kindsByStartTS = max(s.bounds.CompleteTS, safePoint), map[kv.Timestamp]recordKinds{}
	s.IncompleteTransactions, s.UnverifiedTransactions, s.UnconfirmedTransactions = []Transaction{}, []Transaction{}, []Transaction{}
	request, collectedCount := &pb.ScanTransactionsRequest{MinTs: s.bounds.CompleteTS, MaxStartTs: s.windows.getMaxRebuildTS()}, 0
	if err := s.scanRecords(ctx, r, request, func(record *pb.TransactionRecord, kinds recordKinds) {
		switch isCollected := record.CommitTs != 0 && record.CommitTs <= s.AuditedAfterTS; {
		case s.kindsByStartTS[record.StartTs] != 0:
		case isCollected && collectedCount < maxCollectedCount:
			collectedCount++
		case isCollected || len(s.kindsByStartTS)-collectedCount == maxAuditedCount:
			s.IsAuditTruncated, s.hasOmittedLiveKeys = true, s.hasOmittedLiveKeys || kinds&(hasRebuiltRollback|hasFencedRollback) != 0
			return
		}
		s.kindsByStartTS[record.StartTs] |= kinds
	}); err != nil {
		return err
	}
	if request.StartTimestamps = s.selectTransactions(); len(request.StartTimestamps) == 0 {
		return nil
	}
	return s.listTransactions(ctx, r, request)
}

// selectTransactions sets the counts, and returns the ascending start timestamps for the second pass. Beyond maxListedCount, it omits the
// unverified transactions first, and then the unconfirmed ones. Of a kind it keeps both ends: the earliest directly follow a survivor's log,
// and the latest precede the loss unless live ranges have committed since.
func (s *transactionSearch) selectTransactions() []kv.Timestamp {
	var urgent, unconfirmed, unverified []kv.Timestamp
	for startTS, kinds := range s.kindsByStartTS {
		if kinds.isCommitted() {
			s.AuditedTransactionCount++
		}
		if kinds&hasLateCommit != 0 && !kinds.isIncomplete() {
			s.UnverifiedTransactionCount++
		}
		switch {
		case kinds.isIncomplete() || kinds.mayHaveLostLiveKeys():
			urgent = append(urgent, startTS)
		case kinds&hasUnconfirmedCommit != 0:
			unconfirmed = append(unconfirmed, startTS)
		case kinds&hasLateCommit != 0:
			unverified = append(unverified, startTS)
		}
	}
	var selected []kv.Timestamp
	for _, group := range [][]kv.Timestamp{urgent, unconfirmed, unverified} {
		slices.Sort(group)
		keptCount := min(len(group), maxListedCount-len(selected))
		startIndex, endIndex := keptCount/2, keptCount/2+len(group)-keptCount
		for _, startTS := range group[startIndex:endIndex] {
			s.IsAuditTruncated, s.hasOmittedLiveKeys = true, s.hasOmittedLiveKeys || s.kindsByStartTS[startTS].mayHaveLostLiveKeys()
		}
		selected = slices.Concat(selected, group[:startIndex], group[endIndex:])
	}
	slices.Sort(selected)
	return selected
}

// listTransactions adds each of request.StartTimestamps to its lists.
func (s *transactionSearch) listTransactions(ctx context.Context, r *Ranges, request *pb.ScanTransactionsRequest) error {
	transactions := map[kv.Timestamp]*Transaction{}
	for _, startTS := range request.StartTimestamps {
		transactions[startTS] = &Transaction{StartTS: startTS, UncommittedKeys: []Key{}}
	}
	s.liveKeys = map[string]kv.Timestamp{}
	if err := s.scanRecords(ctx, r, request, func(record *pb.TransactionRecord, kinds recordKinds) {
		transaction := transactions[record.StartTs]
		keys := &transaction.UncommittedKeys
		if record.CommitTs != 0 {
			keys, transaction.CommitTS = &transaction.CommittedKeys, record.CommitTs
			transaction.CommittedKeyCount++
		}
		if len(*keys) < maxReportedKeys {
			*keys = append(*keys, bytes.Clone(record.Key))
		}
		if kinds&hasFencedRollback != 0 && s.kindsByStartTS[record.StartTs].mayHaveLostLiveKeys() {
			s.addLiveKey(record.Key, record.StartTs)
		}
	}); err != nil {
		return err
	}
	for _, startTS := range request.StartTimestamps {
		transaction, kinds := transactions[startTS], s.kindsByStartTS[startTS]
		if transaction.CommitTS == 0 {
			continue
		}
		slices.SortFunc(transaction.CommittedKeys, func(a, b Key) int { return bytes.Compare(a, b) })
		if kinds.isIncomplete() {
			s.IncompleteTransactions = append(s.IncompleteTransactions, *transaction)
		} else if kinds&hasLateCommit != 0 {
			s.UnverifiedTransactions = append(s.UnverifiedTransactions, *transaction)
		}
		if kinds&hasUnconfirmedCommit != 0 {
			s.UnconfirmedTransactions = append(s.UnconfirmedTransactions, *transaction)
		}
	}
	return nil
}

func (s *transactionSearch) addLiveKey(key []byte, startTS kv.Timestamp) {
	if lowestTS, isKnown := s.liveKeys[string(key)]; isKnown {
		s.liveKeys[string(key)] = min(lowestTS, startTS)
	} else if len(s.liveKeys) < maxListedCount {
		s.liveKeys[string(key)] = startTS
	} else {
		s.IsAuditTruncated, s.hasOmittedLiveKeys = true, true
	}
}

// listLiveSpans returns one span for each key of liveKeys, or the whole key space if the search has omitted some.
func (s *transactionSearch) listLiveSpans() (spans []PlannedRange) {
	if s.hasOmittedLiveKeys {
		return []PlannedRange{s.newWholeLiveSpan()}
	}
	for _, key := range slices.Sorted(maps.Keys(s.liveKeys)) {
		completeTS := max(s.liveKeys[key], s.bounds.CompleteTS) // A lost commit follows both.
		spans = append(spans, PlannedRange{StartKey: Key(key), EndKey: Key(key + "\x00"), IsLive: true, CompleteTS: completeTS, LastCommitTS: completeTS})
	}
	return spans
}

// newWholeLiveSpan returns the span that puts every key in doubt.
func (s *transactionSearch) newWholeLiveSpan() PlannedRange {
	return PlannedRange{IsLive: true, CompleteTS: s.bounds.CompleteTS, LastCommitTS: s.bounds.LastCommitTS}
}

// scanRecords passes each record that request selects to visit, one at a time, and only once if it has a key.
func (s *transactionSearch) scanRecords(
	ctx context.Context, r *Ranges, request *pb.ScanTransactionsRequest, visit func(*pb.TransactionRecord, recordKinds),
) error {
	return r.scanRanges(ctx, request, func(page *pb.ScanTransactionsResponse) {
		windows := listWindows(page.Range, s.firstEpoch)
		for _, record := range page.Records {
			isInDoubt := record.CommitTs == 0 || s.windows.containsCommit(record, (*pb.RecoveryWindow).GetCompleteTs)
			if isInDoubt && kv.IsBeforeEnd(record.Key, page.ResumeKey) { // The next page repeats a later key.
				visit(record, s.classifyRecord(record, windows))
			}
		}
	})
}

// classifyRecord takes the windows of the record's range, which are empty outside the rebuilt spans.
func (s *transactionSearch) classifyRecord(record *pb.TransactionRecord, windows searchWindows) recordKinds {
	kinds := recordKinds(1) << record.Kind
	switch {
	case kinds == hasRollback && len(windows) > 0:
		kinds |= hasRebuiltRollback
	case record.IsAfterFence && s.windows.hasEpochAfter(s.firstEpoch): // A later rebuild may have lost the rollback record of the primary.
		kinds |= hasFencedRollback | hasRebuiltRollback
	case record.IsAfterFence:
		kinds |= hasFencedRollback
	case kinds == hasCommit && windows.containsCommit(record, getLastConfirmedTS):
		kinds |= hasUnconfirmedCommit
	}
	if record.CommitTs != 0 && record.CommitTs <= s.AuditedAfterTS { // GC may have deleted the record of its primary.
		kinds |= hasCommit | hasLateCommit
	} else if s.windows.containsCommit(record, (*pb.RecoveryWindow).GetLastCommitTs) {
		kinds |= hasLateCommit
	}
	return kinds
}

// scanRanges sends template to the confirmed leader of every key, and passes the responses to visit, one at a time.
func (r *Ranges) scanRanges(ctx context.Context, template *pb.ScanTransactionsRequest, visit func(*pb.ScanTransactionsResponse)) error {
	startKeys := [][]byte{nil} // Ranges never merge, so each of these stays the start of a range.
	if err := r.visitDirectory(ctx, func(entry *pb.RangeStatus) error {
		if startKey := entry.Route.Range.StartKey; len(startKey) > 0 {
			startKeys = append(startKeys, startKey)
		}
		return nil
	}); err != nil {
		return err
	}
	endKeys := append(slices.Clone(startKeys[1:]), nil)
	var visitMutex sync.Mutex
	return callEach(startKeys, func(index int, key []byte) error {
		for {
			request, page := template.CloneVT(), &pb.ScanTransactionsResponse{}
			request.StartKey = key
			if err := r.cluster.Router.CallKey(ctx, key, transport.MethodScanTransactions, request, page); err != nil {
				return err
			}
			visitMutex.Lock()
			visit(page)
			visitMutex.Unlock()
			if key = page.ResumeKey; len(key) == 0 || !kv.IsBeforeEnd(key, endKeys[index]) {
				return nil
			}
		}
	})
}
