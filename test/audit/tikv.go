package audit

import (
	"context"
	"errors"
	"fmt"
	"strings"

	tikverr "github.com/tikv/client-go/v2/error"
	"github.com/tikv/client-go/v2/kv"
	"github.com/tikv/client-go/v2/txnkv"
	"github.com/tikv/client-go/v2/txnkv/transaction"
)

type tikvFrontEnd struct {
	keySpace
	tikv       *txnkv.Client
	isOnePhase bool
}

func isTiKV(interfaceName string) bool { return strings.HasPrefix(interfaceName, "tikv") }

func (t tikvFrontEnd) openTransaction() (*txnkv.KVTxn, error) {
	begun, err := t.tikv.Begin()
	if err == nil {
		begun.SetEnable1PC(t.isOnePhase)
	}
	return begun, err
}

func (t tikvFrontEnd) readRows(ctx context.Context, read *readRecord) (err error) {
	if read.Timestamp == 0 {
		if read.Timestamp, err = t.tikv.GetTimestamp(ctx); err != nil {
			return err
		}
	}
	return t.readFrom(ctx, t.tikv.GetSnapshot(read.Timestamp), read)
}

func (t tikvFrontEnd) readFrom(ctx context.Context, snapshot *txnkv.KVSnapshot, read *readRecord) error {
	if len(read.Keys) == 1 {
		entry, err := snapshot.Get(ctx, t.encodeKey(read.Keys[0]))
		if tikverr.IsErrNotFound(err) {
			return nil
		}
		read.addRow(read.Keys[0], entry.Value, true)
		return err
	} else if read.Keys != nil {
		entries, err := snapshot.BatchGet(ctx, t.encodeKeys(read.Keys))
		for _, key := range read.Keys {
			entry, isFound := entries[string(t.encodeKey(key))]
			read.addRow(key, entry.Value, isFound)
		}
		return err
	}
	createIterator, from, to := snapshot.Iter, read.StartKey, read.EndKey
	if read.IsReverse {
		createIterator, from, to = snapshot.IterReverse, to, from
	}
	iterator, err := createIterator(t.encodeKey(from), t.encodeKey(to))
	for ; err == nil && iterator.Valid() && (read.Limit == 0 || len(read.Rows) < read.Limit); err = iterator.Next() {
		read.addRow(t.decodeKey(iterator.Key()), iterator.Value(), true)
	}
	return err
}

type tikvTransaction struct {
	tikvFrontEnd
	begun      *txnkv.KVTxn
	primaryKey []byte
}

func (t tikvFrontEnd) beginTransaction(ctx context.Context, read *readRecord) (openTransaction, error) {
	begun, err := t.openTransaction()
	if err != nil {
		return nil, err
	}
	read.Timestamp = begun.StartTS()
	return tikvTransaction{t, begun, t.encodeKey(read.Keys[0])}, t.readFrom(ctx, begun.GetSnapshot(), read)
}

func (t tikvTransaction) bufferOperations(ctx context.Context, operations []operation) (err error) {
	for _, o := range operations {
		switch key := t.encodeKey(o.Key); o.Kind {
		case operationSet:
			err = errors.Join(err, t.begun.Set(key, o.content))
		case operationInsert:
			err = errors.Join(err, t.begun.GetMemBuffer().SetWithFlags(key, o.content, kv.SetPresumeKeyNotExists))
		case operationDelete:
			err = errors.Join(err, t.begun.Delete(key))
		default:
			err = errors.Join(err, t.begun.LockKeys(ctx, &kv.LockCtx{}, key))
		}
	}
	return err
}

// readRows is unsupported because client-go merges a transaction's writes into its reads without the front end.
func (tikvTransaction) readRows(context.Context, *readRecord) error { return errors.ErrUnsupported }

func (t tikvTransaction) getResolver() (resolveFunc, error) { return t.resolveOutcome, nil }

func (t tikvTransaction) resolveOutcome(context.Context) (uint64, error) {
	status, err := t.tikv.GetLockResolver().GetTxnStatus(t.begun.StartTS(), 0, t.primaryKey)
	if err == nil && status.TTL() != 0 {
		err = fmt.Errorf("start_ts=%d is undecided", t.begun.StartTS())
	}
	return status.CommitTS(), err
}

func (t tikvTransaction) commitWrite(ctx context.Context, write *writeRecord) error {
	switch err := t.begun.Commit(ctx); {
	case err == nil:
		write.CommitTS = transaction.TxnProbe{KVTxn: t.begun}.GetCommitTS()
	case tikverr.IsErrorUndetermined(err):
		return &unknownOutcome{t.resolveOutcome, true}
	case tikverr.IsErrKeyExist(err):
		write.Failure = &conditionFailure{}
	default:
		return err
	}
	return nil
}

func (t tikvTransaction) releaseTransaction() { _ = t.begun.Rollback() } // It fails after a commit.
