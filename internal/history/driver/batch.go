package driver

import (
	"context"
	"errors"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/history"
)

// runBatch executes random operations. A key may occur more than once.
func (w *worker) runBatch() {
	keys := w.drawKeys(3)
	if w.random.IntN(5) == 0 {
		keys = append(keys, w.drawKeys(6)...)
	}
	operations, recorded := make([]client.Operation, len(keys)), make([]history.Operation, len(keys))
	for index, key := range keys {
		operations[index], recorded[index] = w.drawBatchOperation(key)
	}
	w.executeBatch(operations, recorded)
}

// executeBatch records operations and their outcome. It returns their values, or nil.
func (w *worker) executeBatch(operations []client.Operation, recorded []history.Operation) [][]byte {
	outcome := history.Record{ID: w.recorder.AppendWrite(history.KindBatch, 0, recorded), InvokeTime: w.recorder.GetTime()}
	var result client.BatchResult
	err := w.callWithTimeout(func(ctx context.Context) (err error) {
		result, err = w.client.ExecuteBatch(w.drawCrashPoint(ctx, w.config.CrashRate), operations...)
		return err
	})
	if failure, isFailure := errors.AsType[*client.OperationError](err); isFailure {
		outcome.Failure = &history.Failure{Index: failure.Index}
		if failure.Value != nil {
			outcome.Failure.Value = new(history.NewValue(failure.Value))
		}
	} else if err == nil {
		outcome.Sequence = &result.Sequence
		for index, value := range result.Values {
			outcome.Values, w.lastValues[recorded[index].Key] = append(outcome.Values, convertValue(value)), value
		}
	}
	w.recordOutcome(outcome, result.CommitTS, err)
	return result.Values
}

// convertValue follows the convention of batches that nil is an absent key.
func convertValue(value []byte) history.Value {
	if value == nil {
		return history.Value{}
	}
	return history.NewValue(value)
}

func (w *worker) drawBatchOperation(key history.Key) (client.Operation, history.Operation) {
	recorded, keyBytes := history.Operation{Key: key}, []byte(key)
	if isCounter(key) && w.random.IntN(5) > 0 {
		recorded.Kind, recorded.Delta = history.OperationAdd, w.random.Int64N(61)-30
		if recorded.Delta >= 0 {
			return client.AddInt64(keyBytes, recorded.Delta), recorded
		}
		recorded.Minimum = new(int64(0))
		return client.AddInt64WithMinimum(keyBytes, recorded.Delta, 0), recorded
	}
	switch choice, value := w.random.IntN(100), w.drawValue(key); {
	case choice < 55:
		recorded.Kind, recorded.Value = history.OperationSet, history.NewValue(value)
		return client.SetValue(keyBytes, value), recorded
	case choice < 62:
		recorded.Kind, recorded.Value = history.OperationInsert, history.NewValue(value)
		return client.InsertValue(keyBytes, value), recorded
	case choice < 77:
		recorded.Kind = history.OperationDelete
		return client.DeleteKey(keyBytes), recorded
	case choice < 87:
		recorded.Kind, recorded.Value = history.OperationCompare, convertValue(w.lastValues[key])
		return client.CompareValue(keyBytes, w.lastValues[key]), recorded
	}
	recorded.Kind = history.OperationRequire
	return client.RequireKey(keyBytes), recorded
}
