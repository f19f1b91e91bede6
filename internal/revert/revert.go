// Package revert undoes the writes of a time window in a span of keys. See docs/revert.md.
//
// Invariants:
//  1. A key is written only if its newest version is in the window. The transaction that writes it has read the changes
//     up to its start timestamp, and conflicts with every later one.
//  2. The window's transactions that are connected by the keys that they wrote form a group. One transaction restores every key that
//     a group has changed, or none is written.
//  3. Each key is reported once, and after its transaction has committed.
package revert

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/admin"
)

const defaultMemoryLimit = 128 << 20

// Action is the result for one key that the window has changed.
type Action string

const (
	// ActionRestored sets a key to its value before the window.
	ActionRestored Action = "restored"
	// ActionDeleted deletes a key that the window has created.
	ActionDeleted Action = "deleted"
	// ActionWrittenSince leaves a key that was written after the window.
	ActionWrittenSince Action = "written-since"
	// ActionAlreadyRestored leaves a key whose whole group has returned to its values from before the window, as after an earlier revert.
	ActionAlreadyRestored Action = "already-restored"
	// ActionGroupWrittenSince leaves a key because another key of its group was written after the window.
	ActionGroupWrittenSince Action = "group-written-since"
	// ActionGroupOutsideSpan leaves a key because its group has also written outside the span.
	ActionGroupOutsideSpan Action = "group-outside-span"
	// ActionGroupTooLarge leaves a key because its group exceeds the limits of a transaction.
	ActionGroupTooLarge Action = "group-too-large"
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
	// RelativeWindow is the text of the window if a bound depends on the current time. A run with the same span and text repeats the
	// window of the first run, and calls ReportRepetition with the name of the hold that records it.
	RelativeWindow   string
	ReportRepetition func(holdName string, afterTS, untilTS client.Timestamp)
	// AllowsPartialTransactions makes each key a group of its own, which breaks invariant 2. It restores more keys, and reads no
	// change outside the span. It suits only data whose keys are independent (journal/revert.md).
	AllowsPartialTransactions bool
	IsDryRun                  bool
	RetryTimeout              time.Duration // Time without progress after which RevertWindow returns ErrNoProgress.
	MemoryLimit               int           // For the keys and values of one part of the span. 0 selects a default.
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

// RevertWindow returns each key that the window has changed to its value at AfterTS, unless its group cannot be reverted whole. It is
// atomic only for each group, and can be repeated after a failure.
func RevertWindow(ctx context.Context, session *admin.Session, options Options) error {
	if len(options.EndKey) > 0 && bytes.Compare(options.StartKey, options.EndKey) > 0 {
		return fmt.Errorf("start=%.64q is above end=%.64q: expected start <= end", options.StartKey, options.EndKey)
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
	needsRecord := false
	if r.RelativeWindow != "" {
		isRecorded, err := r.adoptRecordedWindow(ctx)
		if err != nil {
			return err
		}
		needsRecord = !isRecorded && !r.IsDryRun
	}
	if r.AfterTS >= r.UntilTS {
		return fmt.Errorf("the window is empty: after=%d (%s) until=%d (%s): expected after < until", r.AfterTS,
			r.AfterTS.GetTime().UTC().Format(time.RFC3339), r.UntilTS, r.UntilTS.GetTime().UTC().Format(time.RFC3339))
	}
	for _, ts := range []client.Timestamp{r.AfterTS, r.UntilTS} { // Each snapshot validates ts, and holds back GC.
		snapshot, err := r.session.Client.OpenSnapshotAt(ctx, ts)
		if err != nil {
			return err
		}
		defer snapshot.Close()
	}
	if needsRecord {
		if err := r.recordWindow(ctx); err != nil {
			return err
		}
	}
	if r.AllowsPartialTransactions {
		return r.revertEachKey(ctx)
	}
	return r.revertWholeTransactions(ctx)
}
