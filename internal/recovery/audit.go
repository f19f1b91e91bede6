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
	// maxAuditedCount bounds the memory of an audit to about 200 MiB, and maxIncompleteCount its second pass and its report.
	maxAuditedCount    = 8 << 20
	maxIncompleteCount = 100_000
	maxReportedKeys    = 16 // Of one transaction.
)

// Audit is the result of a search for transactions whose records contradict each other. It cannot find one whose primary has
// committed and whose other keys are lost without a trace, because no record lists the keys of a transaction.
type Audit struct {
	// AuditedAfterTS is the exclusive lower bound on the commit timestamps of the search. It is at least the GC safe point.
	AuditedAfterTS kv.Timestamp `json:"audited_after_ts,string"`
	// AuditedTransactionCount is the number of committed transactions that the search has found. Each may lack keys in a span in doubt.
	AuditedTransactionCount int                     `json:"audited_transaction_count"`
	IsAuditTruncated        bool                    `json:"is_audit_truncated"` // There were too many transactions to check or to list.
	IncompleteTransactions  []IncompleteTransaction `json:"incomplete_transactions"`
}

// IncompleteTransaction has committed on some keys, and not on others.
type IncompleteTransaction struct {
	StartTS           kv.Timestamp `json:"start_ts,string"`
	CommitTS          kv.Timestamp `json:"commit_ts,string"`
	CommittedKeyCount int          `json:"committed_key_count"`
	CommittedKeys     []Key        `json:"committed_keys"`   // At most maxReportedKeys of them.
	UncommittedKeys   []Key        `json:"uncommitted_keys"` // Those that have a lock or a rollback record. Others may have left none.
}

// recordKinds is a set of pb.TransactionRecordKind.
type recordKinds uint8

const (
	hasCommit          recordKinds = 1 << pb.TransactionRecordKind_TRANSACTION_RECORD_KIND_COMMIT
	hasSecondaryCommit recordKinds = 1 << pb.TransactionRecordKind_TRANSACTION_RECORD_KIND_SECONDARY_COMMIT
)

func (k recordKinds) isCommitted() bool { return k&(hasCommit|hasSecondaryCommit) != 0 }

// isIncomplete reports whether a key has committed although the primary has not, or although another key is rolled back.
func (k recordKinds) isIncomplete() bool {
	return k.isCommitted() && (k&hasCommit == 0 || k&^(hasCommit|hasSecondaryCommit) != 0)
}

// auditTransactions checks the transactions that committed after completeTS and started up to recoveryTS. It scans twice: a
// transaction that commits during the first pass can look incomplete there, but not in the second.
func (r *Ranges) auditTransactions(ctx context.Context, completeTS, recoveryTS kv.Timestamp) (Audit, error) {
	status, err := r.fetchStatus(ctx)
	if err != nil {
		return Audit{}, err
	}
	audit := Audit{AuditedAfterTS: max(completeTS, status.GcSafePoint), IncompleteTransactions: []IncompleteTransaction{}}
	request, kindsByStartTS := &pb.ScanTransactionsRequest{MinTs: audit.AuditedAfterTS, MaxStartTs: recoveryTS}, map[kv.Timestamp]recordKinds{}
	if err := r.scanTransactions(ctx, request, func(record *pb.TransactionRecord) {
		if kinds := kindsByStartTS[record.StartTs]; kinds != 0 || len(kindsByStartTS) < maxAuditedCount {
			kindsByStartTS[record.StartTs] = kinds | 1<<record.Kind
		} else {
			audit.IsAuditTruncated = true
		}
	}); err != nil {
		return Audit{}, err
	}
	for startTS, kinds := range kindsByStartTS {
		if kinds.isCommitted() {
			audit.AuditedTransactionCount++
		}
		if kinds.isIncomplete() {
			request.StartTimestamps = append(request.StartTimestamps, startTS)
		}
	}
	if slices.Sort(request.StartTimestamps); len(request.StartTimestamps) > maxIncompleteCount {
		request.StartTimestamps, audit.IsAuditTruncated = request.StartTimestamps[:maxIncompleteCount], true
	}
	if len(request.StartTimestamps) > 0 {
		err = r.listIncompleteTransactions(ctx, request, &audit)
	}
	return audit, err
}

// listIncompleteTransactions adds those of request.StartTimestamps to audit that still look incomplete.
func (r *Ranges) listIncompleteTransactions(ctx context.Context, request *pb.ScanTransactionsRequest, audit *Audit) error {
	transactions, kindsByStartTS := map[kv.Timestamp]*IncompleteTransaction{}, map[kv.Timestamp]recordKinds{}
	for _, startTS := range request.StartTimestamps {
		transactions[startTS] = &IncompleteTransaction{StartTS: startTS, UncommittedKeys: []Key{}}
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
	for _, startTS := range slices.Sorted(maps.Keys(transactions)) {
		if transaction := transactions[startTS]; kindsByStartTS[startTS].isIncomplete() && transaction.CommitTS > audit.AuditedAfterTS {
			slices.SortFunc(transaction.CommittedKeys, func(a, b Key) int { return bytes.Compare(a, b) })
			audit.IncompleteTransactions = append(audit.IncompleteTransactions, *transaction)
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
