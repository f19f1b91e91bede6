// Package revert undoes the writes of a time window in a span of keys. See docs/revert.md.
//
// Invariants:
//  1. A key is written only if its newest version is in the window. The transaction that writes it has read the changes
//     up to its start timestamp, and conflicts with every later one.
//  2. Each key is reported once, in key order, and after its transaction has committed.
package revert

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/admin"
	"github.com/perkv/perkv/internal/feed"
	"github.com/perkv/perkv/internal/kv"
)

const (
	defaultMemoryLimit = 128 << 20
	// One transaction writes at most these. A larger one conflicts more often with the running application.
	maxTransactionKeyCount      = 1000
	maxTransactionSize          = 4 << 20
	maxParallelTransactionCount = 16
)

// Action is the result for one key that the window has changed.
type Action string

const (
	// ActionRestored sets a key to its value before the window.
	ActionRestored Action = "restored"
	// ActionDeleted deletes a key that the window has created.
	ActionDeleted Action = "deleted"
	// ActionWrittenSince leaves a key that was written after the window.
	ActionWrittenSince Action = "written-since"
	// ActionAlreadyRestored is ActionWrittenSince for a key that has its value from before the window again, as after an
	// earlier revert.
	ActionAlreadyRestored Action = "already-restored"
)

// Outcome describes one key. A nil value means that the key is absent.
type Outcome struct {
	Action Action
	Key    []byte
	// The key's values at Options.AfterTS, at Options.UntilTS, and just before the revert.
	ValueBefore, ValueAfter, CurrentValue []byte
}

// Options select the writes in (AfterTS, UntilTS] to the keys of [StartKey, EndKey). An empty EndKey is unbounded.
type Options struct {
	StartKey, EndKey []byte
	AfterTS, UntilTS client.Timestamp
	IsDryRun         bool
	RetryTimeout     time.Duration // Time without progress after which RevertWindow returns ErrNoProgress.
	MemoryLimit      int           // For the keys and values of one part of the span. 0 selects a default.
	// ReportOutcomes receives the outcomes of transactions that have committed. Its error ends the revert.
	ReportOutcomes func([]Outcome) error
	// ObserveAttempt, if not nil, lets a test record each transaction before its commit. Calls may be concurrent.
	ObserveAttempt func(*client.Transaction, []Outcome)
}

// ErrNoProgress reports that Options.RetryTimeout has passed.
var ErrNoProgress = errors.New("no progress")

type reverter struct {
	Options
	session  *admin.Session
	watchdog *time.Timer
}

// RevertWindow returns each key that the window has changed to its value at AfterTS, unless it was written since. It is not
// atomic, and can be repeated after a failure.
func RevertWindow(ctx context.Context, session *admin.Session, options Options) error {
	if len(options.EndKey) > 0 && bytes.Compare(options.StartKey, options.EndKey) > 0 {
		return fmt.Errorf("start=%.64q is above end=%.64q: expected start <= end", options.StartKey, options.EndKey)
	}
	if options.AfterTS >= options.UntilTS {
		return fmt.Errorf("the window is empty: after=%d (%s) until=%d (%s): expected after < until", options.AfterTS,
			options.AfterTS.GetTime().UTC().Format(time.RFC3339), options.UntilTS, options.UntilTS.GetTime().UTC().Format(time.RFC3339))
	}
	options.MemoryLimit = cmp.Or(options.MemoryLimit, defaultMemoryLimit)
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	r := &reverter{options, session, time.AfterFunc(options.RetryTimeout, func() { cancel(ErrNoProgress) })}
	defer r.watchdog.Stop()

	err := r.holdAndRevert(ctx)
	if err != nil && ctx.Err() != nil {
		return fmt.Errorf("%w (%v)", context.Cause(ctx), err)
	}
	return err
}

func (r *reverter) holdAndRevert(ctx context.Context) error {
	for _, ts := range []client.Timestamp{r.AfterTS, r.UntilTS} { // Each snapshot validates ts, and holds back GC.
		snapshot, err := r.session.Client.OpenSnapshotAt(ctx, ts)
		if err != nil {
			return err
		}
		defer snapshot.Close()
	}
	return r.revertSpan(ctx, r.StartKey, r.EndKey)
}

// revertSpan divides a span whose changes exceed MemoryLimit.
func (r *reverter) revertSpan(ctx context.Context, startKey, endKey []byte) error {
	window := newWindowChanges(r.MemoryLimit)
	err := r.readChanges(ctx, feed.Config{StartKey: startKey, EndKey: endKey, IncludesPreviousValue: true}, r.AfterTS, r.UntilTS, window.addChange)
	if errors.Is(err, errMemoryLimit) {
		splitKey := window.takeMedianKey()
		if err := r.revertSpan(ctx, startKey, splitKey); err != nil {
			return err
		}
		return r.revertSpan(ctx, splitKey, endKey)
	}
	if err != nil {
		return err
	}
	for chunks := range slices.Chunk(divideKeys(window.takeChangedKeys()), maxParallelTransactionCount) {
		if err := r.revertChunks(ctx, chunks); err != nil {
			return err
		}
	}
	return nil
}

// divideKeys returns the keys of each transaction.
func divideKeys(keys []*changedKey) (chunks [][]*changedKey) {
	for len(keys) > 0 {
		keyCount := 0
		for size := 0; keyCount < min(len(keys), maxTransactionKeyCount) && size < maxTransactionSize; keyCount++ {
			size += len(keys[keyCount].key) + len(keys[keyCount].valueBefore)
		}
		chunks, keys = append(chunks, keys[:keyCount]), keys[keyCount:]
	}
	return chunks
}

// revertChunks runs a transaction for each chunk concurrently, and reports those that have committed.
func (r *reverter) revertChunks(ctx context.Context, chunks [][]*changedKey) error {
	outcomes := make([][]Outcome, len(chunks))
	var transactions errgroup.Group
	for index, keys := range chunks {
		transactions.Go(func() (err error) {
			outcomes[index], err = r.revertKeys(ctx, keys)
			return err
		})
	}
	err := transactions.Wait()
	r.watchdog.Stop() // The reader of the report may be slow.
	defer r.watchdog.Reset(r.RetryTimeout)
	return cmp.Or(err, r.ReportOutcomes(slices.Concat(outcomes...)))
}

// revertKeys reverts sorted keys in one transaction.
func (r *reverter) revertKeys(ctx context.Context, keys []*changedKey) ([]Outcome, error) {
	span := feed.Config{StartKey: keys[0].key, EndKey: append(bytes.Clone(keys[len(keys)-1].key), 0)}
	checkedTS := r.UntilTS
	var outcomes []Outcome
	_, err := r.session.Client.RunTransaction(ctx, func(transaction *client.Transaction) error {
		startTS := transaction.GetTimestamp()
		err := r.readChanges(ctx, span, checkedTS, startTS, func(change *kv.Change) error {
			recordLaterChange(keys, change)
			return nil
		})
		if err != nil {
			return err
		}
		checkedTS, outcomes = startTS, outcomes[:0]
		for _, key := range keys {
			outcome := key.getOutcome()
			outcomes = append(outcomes, outcome)
			switch {
			case r.IsDryRun:
			case outcome.Action == ActionRestored:
				err = transaction.SetValue(outcome.Key, outcome.ValueBefore)
			case outcome.Action == ActionDeleted:
				err = transaction.DeleteKey(outcome.Key)
			}
			if err != nil {
				return err
			}
		}
		if r.ObserveAttempt != nil {
			r.ObserveAttempt(transaction, outcomes)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return outcomes, nil
}

// readChanges passes the changes of a span in (afterTS, untilTS] to visit, in no order.
func (r *reverter) readChanges(ctx context.Context, span feed.Config, afterTS, untilTS client.Timestamp, visit func(*kv.Change) error) error {
	changeFeed, err := feed.NewFeed(r.session.Router, r.session.Meta, span)
	if err != nil {
		return err
	}
	return changeFeed.ReadInterval(ctx, kv.Timestamp(afterTS), kv.Timestamp(untilTS), func(block []byte) error {
		r.watchdog.Reset(r.RetryTimeout)
		var change kv.Change
		for len(block) > 0 {
			remainder, isValid := kv.CutChange(block, &change)
			if !isValid {
				return errors.New("a store sent a malformed block of changes")
			}
			if err := visit(&change); err != nil {
				return err
			}
			block = remainder
		}
		return nil
	})
}
