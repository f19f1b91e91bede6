package recovery

import (
	"bytes"
	"context"
	"slices"
	"sync"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const (
	// maxAuditedCount bounds the memory of an audit to about 200 MiB, and maxListedCount its second pass and its report.
	maxAuditedCount = 8 << 20
	maxListedCount  = 100_000
	maxReportedKeys = 16 // Of one transaction.
)

// Audit lists the transactions that have committed on some keys, and have or may have lost others. A transaction that is lost on every
// key has left nothing to list.
type Audit struct {
	// AuditedAfterTS is the exclusive lower bound on the commit timestamps of the search. It is at least the GC safe point.
	AuditedAfterTS          kv.Timestamp `json:"audited_after_ts,string"`
	AuditedTransactionCount int          `json:"audited_transaction_count"` // The committed transactions that the search has checked.
	IsAuditTruncated        bool         `json:"is_audit_truncated"`        // There were too many to check, or too many incomplete ones to list.
	// IncompleteTransactions have records that contradict each other.
	IncompleteTransactions []Transaction `json:"incomplete_transactions"`
	// UnverifiedTransactions committed after the last commit that a span in doubt has kept, so they may have lost keys there. No record
	// lists the keys of a transaction. They are the earliest of UnverifiedTransactionCount.
	UnverifiedTransactions     []Transaction `json:"unverified_transactions"`
	UnverifiedTransactionCount int           `json:"unverified_transaction_count"`
}

// Transaction describes the surviving records of a transaction.
type Transaction struct {
	StartTS           kv.Timestamp `json:"start_ts,string"`
	CommitTS          kv.Timestamp `json:"commit_ts,string"`
	CommittedKeyCount int          `json:"committed_key_count"`
	CommittedKeys     []Key        `json:"committed_keys"`   // At most maxReportedKeys of them.
	UncommittedKeys   []Key        `json:"uncommitted_keys"` // Those that have a primary lock or a rollback record. Others may have left none.
}

// recordKinds is a set of pb.TransactionRecordKind, and of hasLateCommit.
type recordKinds uint8

const (
	hasCommit          recordKinds = 1 << pb.TransactionRecordKind_TRANSACTION_RECORD_KIND_COMMIT
	hasSecondaryCommit recordKinds = 1 << pb.TransactionRecordKind_TRANSACTION_RECORD_KIND_SECONDARY_COMMIT
	hasRollback        recordKinds = 1 << pb.TransactionRecordKind_TRANSACTION_RECORD_KIND_ROLLBACK
	hasPrimaryLock     recordKinds = 1 << pb.TransactionRecordKind_TRANSACTION_RECORD_KIND_PRIMARY_LOCK
	hasLateCommit      recordKinds = 1 << 7 // The commit timestamp is above a PlannedRange.LastCommitTS.
)

func (k recordKinds) isCommitted() bool { return k&(hasCommit|hasSecondaryCommit) != 0 }

// isIncomplete reports whether a key has committed although the primary has not, or although another key is rolled back.
func (k recordKinds) isIncomplete() bool {
	return k.isCommitted() && (k&hasCommit == 0 || k&(hasRollback|hasPrimaryLock) != 0)
}

// auditTransactions checks the transactions that committed after a span's CompleteTS and started up to recoveryTS. It scans twice: a
// transaction that commits during the first pass can look incomplete there, but not in the second, which also collects the keys.
func (r *Ranges) auditTransactions(ctx context.Context, plan *Plan, recoveryTS kv.Timestamp) (Audit, error) {
	status, err := r.fetchStatus(ctx)
	if err != nil {
		return Audit{}, err
	}
	bounds := plan.getBounds(recoveryTS)
	audit := Audit{AuditedAfterTS: max(bounds.CompleteTS, status.GcSafePoint), IncompleteTransactions: []Transaction{}, UnverifiedTransactions: []Transaction{}}
	request, kindsByStartTS := &pb.ScanTransactionsRequest{MinTs: audit.AuditedAfterTS, MaxStartTs: recoveryTS}, map[kv.Timestamp]recordKinds{}
	if err := r.scanTransactions(ctx, request, func(record *pb.TransactionRecord) {
		kinds := kindsByStartTS[record.StartTs]
		if kinds == 0 && len(kindsByStartTS) == maxAuditedCount {
			audit.IsAuditTruncated = true
			return
		}
		if record.CommitTs > bounds.LastCommitTS {
			kinds |= hasLateCommit
		}
		kindsByStartTS[record.StartTs] = kinds | 1<<record.Kind
	}); err != nil {
		return Audit{}, err
	}
	if request.StartTimestamps = audit.selectTransactions(kindsByStartTS); len(request.StartTimestamps) > 0 {
		err = r.listTransactions(ctx, request, bounds.LastCommitTS, &audit)
	}
	return audit, err
}

// selectTransactions sets the counts of a, and returns the ascending start timestamps for the second pass.
func (a *Audit) selectTransactions(kindsByStartTS map[kv.Timestamp]recordKinds) []kv.Timestamp {
	var incomplete, unverified []kv.Timestamp
	for startTS, kinds := range kindsByStartTS {
		if kinds.isCommitted() {
			a.AuditedTransactionCount++
		}
		if kinds.isIncomplete() {
			incomplete = append(incomplete, startTS)
		} else if kinds&hasLateCommit != 0 {
			unverified = append(unverified, startTS)
		}
	}
	slices.Sort(incomplete)
	slices.Sort(unverified)
	selected := slices.Concat(incomplete, unverified)
	selected = selected[:min(len(selected), maxListedCount)]
	a.IsAuditTruncated = a.IsAuditTruncated || len(incomplete) > maxListedCount
	a.UnverifiedTransactionCount = min(len(unverified), len(incomplete)+len(unverified)-len(selected)) // The second pass adds the listed ones.
	slices.Sort(selected)
	return selected
}

// listTransactions adds each of request.StartTimestamps to audit that is incomplete, or has committed after lastCommitTS.
func (r *Ranges) listTransactions(ctx context.Context, request *pb.ScanTransactionsRequest, lastCommitTS kv.Timestamp, audit *Audit) error {
	transactions, kindsByStartTS := map[kv.Timestamp]*Transaction{}, map[kv.Timestamp]recordKinds{}
	for _, startTS := range request.StartTimestamps {
		transactions[startTS] = &Transaction{StartTS: startTS, UncommittedKeys: []Key{}}
	}
	if err := r.scanTransactions(ctx, request, func(record *pb.TransactionRecord) {
		transaction := transactions[record.StartTs]
		keys := &transaction.UncommittedKeys
		if kindsByStartTS[record.StartTs] |= 1 << record.Kind; record.CommitTs != 0 {
			keys, transaction.CommitTS = &transaction.CommittedKeys, record.CommitTs
			transaction.CommittedKeyCount++
		}
		if len(*keys) < maxReportedKeys {
			*keys = append(*keys, bytes.Clone(record.Key))
		}
	}); err != nil {
		return err
	}
	status, err := r.fetchStatus(ctx)
	if err != nil {
		return err
	}
	audit.AuditedAfterTS = max(audit.AuditedAfterTS, status.GcSafePoint) // GC may have deleted a primary's record during the scans.
	for _, startTS := range request.StartTimestamps {
		transaction := transactions[startTS]
		slices.SortFunc(transaction.CommittedKeys, func(a, b Key) int { return bytes.Compare(a, b) })
		switch {
		case transaction.CommitTS <= audit.AuditedAfterTS:
		case kindsByStartTS[startTS].isIncomplete():
			audit.IncompleteTransactions = append(audit.IncompleteTransactions, *transaction)
		case transaction.CommitTS > lastCommitTS:
			audit.UnverifiedTransactions = append(audit.UnverifiedTransactions, *transaction)
			audit.UnverifiedTransactionCount++
		}
	}
	return nil
}

// scanTransactions passes each record that template selects to visit, one at a time, and only once if it has a key. The confirmed
// leader of every key responds.
func (r *Ranges) scanTransactions(ctx context.Context, template *pb.ScanTransactionsRequest, visit func(*pb.TransactionRecord)) error {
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
			for _, record := range page.Records {
				if kv.IsBeforeEnd(record.Key, page.ResumeKey) { // The next page repeats a later key.
					visit(record)
				}
			}
			visitMutex.Unlock()
			if key = page.ResumeKey; len(key) == 0 || !kv.IsBeforeEnd(key, endKeys[index]) {
				return nil
			}
		}
	})
}
