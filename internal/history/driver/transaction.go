package driver

import (
	"context"
	"errors"
	"fmt"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/coordinator"
	"github.com/perkv/perkv/internal/history"
)

// errReadFailed ends a transaction before it is sent.
var errReadFailed = errors.New("a read of the transaction failed")

// attempt is a transaction that is recorded and about to commit.
type attempt struct {
	outcome     history.Record
	transaction *client.Transaction
}

// runTransaction commits one transaction with BeginTransaction and Commit.
func (w *worker) runTransaction(keys []history.Key, crashRate float64) error {
	var transaction *client.Transaction
	invokeTime := w.recorder.GetTime()
	if w.callWithTimeout(func(ctx context.Context) (err error) {
		transaction, err = w.client.BeginTransaction(ctx)
		return err
	}) != nil {
		return nil
	}
	defer transaction.Rollback()
	w.recordTimestamp(invokeTime, transaction)
	prepared, err := w.prepareAttempt(transaction, keys)
	if err != nil {
		return ignoreReadFailure(err)
	}
	if _, err := transaction.GetCommitToken(); err != nil {
		return fmt.Errorf("get the commit token after a write: %w", err)
	}
	var commitTS client.Timestamp
	err = w.callWithTimeout(func(ctx context.Context) (err error) {
		commitTS, err = transaction.Commit(w.drawCrashPoint(ctx, crashRate))
		return err
	})
	return w.finishAttempt(prepared, commitTS, err)
}

// runRetriedTransaction uses RunTransaction, whose next attempt claims that the previous one has aborted.
func (w *worker) runRetriedTransaction() error {
	var prepared *attempt
	var prepareErr, finishErr error
	var commitTS client.Timestamp
	invokeTime, keys := w.recorder.GetTime(), w.drawTransactionKeys()
	err := w.callWithTimeout(func(ctx context.Context) (err error) {
		commitTS, err = w.client.RunTransaction(w.drawCrashPoint(ctx, w.config.CrashRate), func(transaction *client.Transaction) error {
			w.recordTimestamp(invokeTime, transaction)
			if prepared != nil {
				finishErr = errors.Join(finishErr, w.finishAttempt(prepared, 0, client.ErrConflict))
			}
			prepared, prepareErr = w.prepareAttempt(transaction, keys)
			invokeTime = w.recorder.GetTime()
			return prepareErr
		})
		return err
	})
	if prepared != nil {
		finishErr = errors.Join(finishErr, w.finishAttempt(prepared, commitTS, err))
	}
	return errors.Join(ignoreReadFailure(prepareErr), finishErr)
}

func ignoreReadFailure(err error) error {
	if errors.Is(err, errReadFailed) {
		return nil
	}
	return err
}

func (w *worker) drawTransactionKeys() []history.Key {
	if w.random.IntN(30) == 0 {
		return w.drawKeys(40)
	}
	return w.drawKeys(4)
}

// prepareAttempt reads, buffers a write to each of keys, reads again, and records the transaction.
func (w *worker) prepareAttempt(transaction *client.Transaction, keys []history.Key) (*attempt, error) {
	isReadOK := func(read history.Record) bool {
		return w.callWithTimeout(func(ctx context.Context) error { return w.readKeys(ctx, transaction, read) }) == nil
	}
	if !w.isBlind && w.random.IntN(3) > 0 && !isReadOK(history.Record{Keys: keys}) {
		return nil, errReadFailed
	}
	w.sleepRarely()
	operations := make([]history.Operation, len(keys))
	for index, key := range keys {
		var err error
		if operations[index], err = w.bufferWrite(transaction, key); err != nil {
			return nil, fmt.Errorf("buffer %s of key=%q: %w", operations[index].Kind, key, err)
		}
	}
	if read := w.drawRead(); !w.isBlind && w.random.IntN(4) == 0 {
		if read.Operations = operations; !isReadOK(read) {
			return nil, errReadFailed
		}
	}
	id := w.recorder.AppendWrite(history.KindTransaction, uint64(transaction.GetTimestamp()), operations)
	return &attempt{history.Record{ID: id, InvokeTime: w.recorder.GetTime()}, transaction}, nil
}

func (w *worker) bufferWrite(transaction *client.Transaction, key history.Key) (history.Operation, error) {
	operation, value := history.Operation{Key: key}, w.drawValue(key)
	switch choice := w.random.IntN(100); {
	case choice < 30, choice < 70 && !isLoadKey(key):
		operation.Kind, operation.Value = history.OperationSet, history.NewValue(value)
		return operation, transaction.SetValue([]byte(key), value)
	case choice < 77 && !isLoadKey(key):
		operation.Kind, operation.Value = history.OperationInsert, history.NewValue(value)
		return operation, transaction.InsertValue([]byte(key), value)
	case choice < 92, isLoadKey(key):
		operation.Kind = history.OperationDelete
		return operation, transaction.DeleteKey([]byte(key))
	}
	operation.Kind = history.OperationLock
	return operation, transaction.LockKey([]byte(key))
}

// finishAttempt records commitTS and err as the outcome of prepared. It fails only if the client rejects a valid call.
func (w *worker) finishAttempt(prepared *attempt, commitTS client.Timestamp, err error) error {
	if errors.Is(err, client.ErrKeyExists) {
		prepared.outcome.Failure = &history.Failure{}
	}
	w.recordOutcome(prepared.outcome, commitTS, err)
	if !errors.Is(err, client.ErrCommitUnknown) && w.random.IntN(20) == 0 {
		// ResolveCommit must confirm a definite outcome too. A token that is taken before Commit would prevent a retry.
		token, err := prepared.transaction.GetCommitToken()
		if err != nil {
			return fmt.Errorf("get the commit token of id=%s after its outcome: %w", prepared.outcome.ID, err)
		}
		w.queueResolution(prepared.outcome.ID, token)
	}
	return nil
}

func (w *worker) drawCrashPoint(ctx context.Context, crashRate float64) context.Context {
	if w.random.Float64() >= crashRate {
		return ctx
	}
	point := 1 + w.random.IntN(int(coordinator.CrashAfterPrimaryCommit))
	return coordinator.WithCrashPoint(ctx, coordinator.CrashPoint(point))
}
