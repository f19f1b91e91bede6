package mvcc

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// This file supplies the evidence from which a recovery tells which transactions a lost log may have held.

// GetCompleteTS returns a timestamp up to which the range has every commit of its span, whatever entries follow those that it has
// applied. idleMarkTS, the last applied argument of RecordIdleMark, counts as a commit. It must not run concurrently with Apply.
//
// A transaction that has a lock here commits after its start timestamp. One whose lock is in a later entry, and a bulk load, fetch
// their commit timestamps after the highest one of this range was accepted, which a caller may have chosen up to the lead ahead of the
// oracle. For a one-phase commit, commitOrder enforces the same bound.
func (r *Range) GetCompleteTS(idleMarkTS kv.Timestamp) (kv.Timestamp, error) {
	if err := r.FinishDeferredEffects(); err != nil {
		return 0, err
	}
	completeTS := max(r.GetHighestCommitTS(), idleMarkTS, kv.MaxUnvalidatedCommitLead) - kv.MaxUnvalidatedCommitLead
	r.ListLocks(1, func(lock *Lock) bool {
		completeTS = min(completeTS, lock.StartTS)
		return false
	})
	return completeTS, nil
}

// GetLowestCommitTS returns the lowest commit timestamp in the encoded effects, or 0 if they commit nothing.
func GetLowestCommitTS(effects []byte) (lowestTS kv.Timestamp, err error) {
	d := decoder{data: effects}
	for len(d.data) > 0 {
		header := d.readEffectHeader()
		if header.operation == operationCommit && (lowestTS == 0 || header.timestamp < lowestTS) {
			lowestTS = header.timestamp
		}
		for effect := (keyEffect{}); d.readKeyEffect(&header, &effect); {
		}
	}
	return lowestTS, d.getError("effect")
}

// HasLockUpTo reports whether a transaction that started at or before maxStartTS has a lock, replicated or in memory.
func (r *Range) HasLockUpTo(maxStartTS kv.Timestamp) bool {
	isSelected := func(lock *Lock) bool { return lock.StartTS <= maxStartTS }
	r.locks.mutex.Lock()
	entries := r.locks.memoryTree.Items()
	r.locks.mutex.Unlock()
	return slices.ContainsFunc(entries, func(entry lockEntry) bool { return isSelected(entry.lock) }) || len(r.ListLocks(1, isSelected)) > 0
}

// maxTransactionPageSize bounds the records of one column in a result of ScanTransactions.
const maxTransactionPageSize = 2 << 20

var errPageFull = errors.New("the page is full")

// ScanTransactions returns the records and primary locks that request selects, from request.StartKey on. The range holds that key.
// A record can be in two pages.
func (r *Range) ScanTransactions(ctx context.Context, request *pb.ScanTransactionsRequest, page *pb.ScanTransactionsResponse) (err error) {
	// The locks precede the capture, so that a commit between the two is listed.
	locks := r.ListLocks(r.GetLockCount()+1, func(lock *Lock) bool {
		return bytes.Equal(lock.Key, lock.PrimaryKey) && bytes.Compare(lock.Key, request.StartKey) >= 0
	})
	captured, err := r.captureOpenRange()
	if err != nil {
		return err
	}
	defer closeIterator(captured.iterator, &err)
	page.ResumeKey = captured.span.EndKey
	size := 0
	addRecord := func(record *pb.TransactionRecord, getKey func() []byte) {
		if _, isRequested := slices.BinarySearch(request.StartTimestamps, record.StartTs); isRequested {
			record.Key = getKey()
		} else if len(request.StartTimestamps) > 0 || record.StartTs > request.MaxStartTs {
			return
		}
		page.Records, size = append(page.Records, record), size+record.SizeVT()
	}
	for _, column := range [...]byte{columnWrite, columnLockRecord, columnRollback} {
		size = 0
		bounds := getColumnSection(column, &pb.KeySpan{StartKey: request.StartKey, EndKey: page.ResumeKey})
		err := captured.visitSection(ctx, bounds, func(recordKey, value []byte, isNewKey bool) error {
			prefix, timestamp := splitRecordKey(recordKey)
			getKey := func() []byte { return appendUserKey(nil, prefix) }
			if isNewKey && size > maxTransactionPageSize {
				page.ResumeKey = getKey()
				return errPageFull
			}
			if column == columnRollback {
				addRecord(&pb.TransactionRecord{
					Kind: pb.TransactionRecordKind_TRANSACTION_RECORD_KIND_ROLLBACK, StartTs: timestamp, IsAfterFence: len(value) > 0,
				}, getKey)
			} else if timestamp > request.MinTs {
				var commit commitRecord
				if err := commit.decode(value, timestamp); err != nil {
					return err
				}
				addRecord(commit.describeRecord(), getKey)
			}
			return nil
		})
		if err != nil && !errors.Is(err, errPageFull) {
			return err
		}
	}
	for _, lock := range locks {
		if kv.IsBeforeEnd(lock.Key, page.ResumeKey) {
			record := &pb.TransactionRecord{Kind: pb.TransactionRecordKind_TRANSACTION_RECORD_KIND_PRIMARY_LOCK, StartTs: lock.StartTS}
			addRecord(record, func() []byte { return lock.Key })
		}
	}
	return nil
}

func (c *commitRecord) describeRecord() *pb.TransactionRecord {
	record := &pb.TransactionRecord{StartTs: c.startTS, CommitTs: c.commitTS}
	if c.isSecondary {
		record.Kind = pb.TransactionRecordKind_TRANSACTION_RECORD_KIND_SECONDARY_COMMIT
	}
	return record
}
