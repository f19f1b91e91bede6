package store

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"
)

// errStartInterrupted makes the store close its files and register again.
var errStartInterrupted = fmt.Errorf("%w: a recovery needs its files while meta does not respond", errRegistrationLost)

// fenceCallTracker lets a recovery interrupt a start. A store that loses meta's witnesses after its registration waits for its fence
// record with the engine and the log open, and only the recovery, which must inspect both, ends that wait.
type fenceCallTracker struct{ pending atomic.Pointer[fenceCall] }

type fenceCall struct {
	startTime time.Time
	cancel    context.CancelCauseFunc
}

// runCall returns the result of call, or errStartInterrupted.
func (t *fenceCallTracker) runCall(ctx context.Context, call func(context.Context) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	pending := &fenceCall{time.Now(), cancel}
	t.pending.Store(pending)
	defer t.pending.CompareAndSwap(pending, nil)
	err := call(ctx)
	if err != nil && errors.Is(context.Cause(ctx), errStartInterrupted) {
		return errStartInterrupted
	}
	return err
}

// interruptStalledCall is for a store that does not serve.
func (t *fenceCallTracker) interruptStalledCall() {
	if pending := t.pending.Load(); pending != nil && time.Since(pending.startTime) > metaContactTimeout {
		pending.cancel(errStartInterrupted)
	}
}
