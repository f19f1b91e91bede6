package audit

import (
	"context"
	"errors"
	"fmt"

	tikverr "github.com/tikv/client-go/v2/error"
	"github.com/tikv/client-go/v2/kv"
	"github.com/tikv/client-go/v2/txnkv"
	"github.com/tikv/client-go/v2/txnkv/transaction"
)

type tikvFrontEnd struct {
	keySpace
	tikv *txnkv.Client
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
	if read.Keys != nil {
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

func (t tikvFrontEnd) beginTransaction(ctx context.Context, read *readRecord) (commitFunc, error) {
	begun, err := t.tikv.Begin()
	if err != nil {
		return nil, err
	}
	read.Timestamp = begun.StartTS()
	return func(ctx context.Context, write *writeRecord) (err error) {
		for _, o := range write.Operations {
			switch key := t.encodeKey(o.Key); o.Kind {
			case operationSet:
				err = errors.Join(err, begun.Set(key, o.content))
			case operationInsert:
				err = errors.Join(err, begun.GetMemBuffer().SetWithFlags(key, o.content, kv.SetPresumeKeyNotExists))
			case operationDelete:
				err = errors.Join(err, begun.Delete(key))
			default:
				err = errors.Join(err, begun.LockKeys(ctx, &kv.LockCtx{}, key))
			}
		}
		if err != nil {
			return err
		}
		if err = begun.Commit(ctx); err == nil {
			write.CommitTS = transaction.TxnProbe{KVTxn: begun}.GetCommitTS()
		} else if tikverr.IsErrorUndetermined(err) {
			return &unknownOutcome{func(context.Context) (uint64, error) {
				status, err := t.tikv.GetLockResolver().GetTxnStatus(write.StartTS, 0, t.encodeKey(read.Keys[0]))
				if err == nil && status.TTL() != 0 {
					err = fmt.Errorf("start_ts=%d is undecided", write.StartTS)
				}
				return status.CommitTS(), err
			}}
		}
		return err
	}, t.readFrom(ctx, begun.GetSnapshot(), read)
}
