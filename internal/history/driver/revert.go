package driver

import (
	"context"
	"fmt"
	"sync"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/admin"
	"github.com/perkv/perkv/internal/connection"
	"github.com/perkv/perkv/internal/history"
	"github.com/perkv/perkv/internal/revert"
)

// revertRun records one call of revert.RevertWindow.
type revertRun struct {
	*Driver
	summary history.Record // Its Keys are those reported so far.

	mutex        sync.Mutex
	transactions map[string]*client.Transaction // By the id of their records.
}

// RevertWindow reverts the window of options in the keys with indexes in [startIndex, endIndex), and records what that reads, writes and
// reports. It returns an error only if the client rejects a valid call.
func (d *Driver) RevertWindow(ctx context.Context, shared *connection.Connection, startIndex, endIndex int, options revert.Options) error {
	options.StartKey, options.EndKey = d.GetKey(startIndex), d.GetKey(endIndex)
	run := &revertRun{Driver: d, transactions: map[string]*client.Transaction{}, summary: history.Record{
		Kind: history.KindRevert, InvokeTime: d.recorder.GetTime(),
		Scan:   &history.Scan{StartKey: history.Key(options.StartKey), EndKey: history.Key(options.EndKey)},
		Revert: &history.Revert{AfterTS: uint64(options.AfterTS), UntilTS: uint64(options.UntilTS), IsAtomic: !options.AllowsPartialTransactions},
	}}
	options.RetryTimeout, options.ObserveAttempt = d.config.CallTimeout, run.recordAttempt
	options.ReportOutcomes = func(outcomes []revert.Outcome) error {
		for _, outcome := range outcomes {
			run.summary.Keys = append(run.summary.Keys, history.Key(outcome.Key))
		}
		return nil
	}
	if revert.RevertWindow(ctx, &admin.Session{Connection: shared, Client: d.client}, options) == nil {
		run.summary.IsFinal = true
		d.recorder.Append(run.summary)
	}
	for id, transaction := range run.transactions { // A revert reports no commit timestamps.
		token, err := transaction.GetCommitToken()
		if err != nil {
			return fmt.Errorf("get the commit token of id=%s after its revert: %w", id, err)
		}
		unknown := unknownOutcome{id: id, token: token}
		if ctx.Err() != nil {
			d.addUnknownOutcome(unknown)
			continue
		}
		_ = d.resolveOutcome(ctx, unknown) // It queues a failed one again.
	}
	return nil
}

func (r *revertRun) recordAttempt(transaction *client.Transaction, outcomes []revert.Outcome) {
	startTS, window := uint64(transaction.GetTimestamp()), r.summary.Revert
	attempt := history.Record{Kind: history.KindRevert, InvokeTime: r.summary.InvokeTime, Timestamp: startTS, Scan: r.summary.Scan, Revert: window}
	var operations []history.Operation
	for _, outcome := range outcomes {
		key := history.Key(outcome.Key)
		for ts, value := range map[uint64][]byte{window.AfterTS: outcome.ValueBefore, window.UntilTS: outcome.ValueAfter, startTS: outcome.CurrentValue} {
			read := history.Record{Kind: history.KindRead, InvokeTime: r.summary.InvokeTime, Timestamp: ts, Keys: []history.Key{key}}
			if value != nil {
				read.Rows = []history.Row{{Key: key, Value: history.NewValue(value)}}
			}
			r.recorder.Append(read)
		}
		operation := history.Operation{Kind: history.OperationSet, Key: key, Value: convertValue(outcome.ValueBefore)}
		if outcome.Action == revert.ActionDeleted {
			operation.Kind = history.OperationDelete
		} else if outcome.Action != revert.ActionRestored {
			continue
		}
		operations, attempt.Keys = append(operations, operation), append(attempt.Keys, key)
	}
	if len(operations) == 0 {
		return
	}
	r.recorder.Append(attempt)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.transactions[r.recorder.AppendWrite(history.KindTransaction, startTS, operations)] = transaction
}
