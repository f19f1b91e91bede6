// Package retry provides jittered exponential backoff, polling, and the error of an operation whose context ended.
package retry

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const pollInterval = 50 * time.Millisecond

// Backoff yields delays that double from Initial to Maximum. Each is drawn from the upper half of its interval.
type Backoff struct {
	Initial, Maximum time.Duration
	interval         time.Duration
}

// Wait sleeps for the next delay. It returns ctx.Err() if ctx ends first.
func (b *Backoff) Wait(ctx context.Context) error { return Sleep(ctx, b.DrawDelay()) }

// DrawDelay returns the next delay, for a caller that waits for other events too.
func (b *Backoff) DrawDelay() time.Duration {
	b.interval = min(max(2*b.interval, b.Initial), b.Maximum)
	return b.interval/2 + rand.N(b.interval/2+1)
}

// Sleep waits for duration. It returns ctx.Err() if ctx ends first.
func Sleep(ctx context.Context, duration time.Duration) error {
	if duration <= 0 {
		return ctx.Err()
	}
	timer := time.NewTimer(duration)
	defer timer.Stop()
	select {
	case <-timer.C:
	case <-ctx.Done():
	}
	return ctx.Err()
}

// WaitUntil calls check until it returns nil. When ctx ends it returns the last failure that ctx did not cause.
func WaitUntil(ctx context.Context, check func() error) error {
	var lastErr error
	for {
		err := check()
		if err == nil {
			return nil
		}
		if lastErr == nil || ctx.Err() == nil {
			lastErr = err
		}
		if Sleep(ctx, pollInterval) != nil {
			return fmt.Errorf("%w: %w", context.Cause(ctx), lastErr)
		}
	}
}

// Error reports that a context ended before an operation succeeded. Its chain holds the context's error and a
// *pb.Error. Its CODE_UNAVAILABLE, unlike that of a server, does not prove that the request had no effect.
type Error struct {
	Cause        error // Failure of the last completed attempt, or nil if none completed.
	contextError error
	coded        *pb.Error
}

// NewError returns the error of operation after ctx has ended. cause is the last failure, or nil. A cancellation
// that interrupts the first attempt implies nothing about the cluster, and yields ctx.Err() alone.
func NewError(ctx context.Context, operation string, cause error) error {
	contextError := ctx.Err()
	if cause == nil && errors.Is(contextError, context.Canceled) {
		return contextError
	}
	detail := "no reply"
	if cause != nil {
		detail = fmt.Sprintf("last failure: %v", cause)
	}
	coded := kv.NewError(pb.Code_CODE_UNAVAILABLE, "%s: %v: %s", operation, contextError, detail)
	return &Error{Cause: cause, contextError: contextError, coded: coded}
}

func (e *Error) Error() string { return e.coded.Message }

// Unwrap returns the coded error and the context's error.
func (e *Error) Unwrap() []error { return []error{e.coded, e.contextError} }

// ResetResponse clears response for another attempt, because decoding appends to repeated fields.
func ResetResponse(response any) {
	if resettable, ok := response.(interface{ Reset() }); ok {
		resettable.Reset()
	}
}

// WrapContextError returns an error with the code and message of coded whose chain also holds the error of the ended
// ctx.
func WrapContextError(ctx context.Context, coded *pb.Error) error {
	return &Error{contextError: ctx.Err(), coded: coded}
}

// MaxCancellationDelay is the time for which a wait of a busy client may ignore its context. A select on a context costs several
// cache misses and often an allocation, and nearly every wait ends sooner.
const MaxCancellationDelay = 50 * time.Millisecond

// CanDelayCancellation reports whether a wait may ignore ctx for MaxCancellationDelay without passing its deadline.
func CanDelayCancellation(ctx context.Context) bool {
	deadline, hasDeadline := ctx.Deadline()
	return !hasDeadline || time.Until(deadline) > 2*MaxCancellationDelay
}
