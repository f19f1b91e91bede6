package routing

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/perkv/perkv/internal/admission"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/metaclient"
	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const (
	immediateRetryCount = 2  // The first retries have no delay.
	maxInternalCount    = 30 // Attempts that may fail with CODE_INTERNAL. Their backoff outlasts a failover.
	maxTimeoutFactor    = 8
	// A call that may be shed fails after maxOverloadCount refusals and maxOverloadTime, whatever the budget. The locks of
	// the caller's own transaction can be the overload, which then ends only if the transaction does.
	maxOverloadCount = 16
	maxOverloadTime  = 4 * time.Second
)

// ErrRangeSplit reports that the keys of a Call lie in several cached ranges. The caller regroups them; it needs no
// backoff, because the cache is newer than its grouping.
var ErrRangeSplit error = kv.NewError(pb.Code_CODE_RANGE_MISMATCH, "the keys of the request lie in several ranges")

// Call is an idempotent request to one range, and the record of its attempts.
type Call struct {
	Method            transport.Method
	Request, Response transport.Message // Response is valid only if Err is nil.
	Key               []byte            // The lowest key of Request.
	LastKey           []byte            // The highest key of Request, or nil if it has one key.
	IsReverse         bool              // Key is an exclusive end key.
	Succeeded         *atomic.Bool      // If not nil, set on success, even while SendAll waits for other calls.
	// MayRunInline lets SendAll call a leader in this process directly, which delays the retries of the other calls.
	MayRunInline bool

	Err            error
	WasSent        bool // A store may have received an attempt.
	MayHaveApplied bool // An attempt succeeded, or failed without proof that it had no effect.

	confirmation readConfirmation
}

// MayHaveApplied reports whether an attempt with the result err may have had an effect.
func MayHaveApplied(err error) bool {
	coded, ok := errors.AsType[*pb.Error](err)
	return !ok || coded.Code == pb.Code_CODE_OUTCOME_UNKNOWN || coded.Code == pb.Code_CODE_INTERNAL
}

// IsTransient reports whether another attempt can cure the error of CallRoute.
func IsTransient(err error) bool {
	switch kv.ConvertError(err).Code {
	case pb.Code_CODE_NOT_SENT, pb.Code_CODE_OUTCOME_UNKNOWN, pb.Code_CODE_NOT_LEADER, pb.Code_CODE_RANGE_MISMATCH,
		pb.Code_CODE_UNAVAILABLE, pb.Code_CODE_OVERLOADED, pb.Code_CODE_INTERNAL, pb.Code_CODE_NODE_REMOVED,
		pb.Code_CODE_WRONG_CLUSTER: // A node of another cluster has taken the address.
		return !errors.Is(err, metaclient.ErrClosed)
	}
	return false
}

// isSheddable reports whether the call starts new work. Calls that finish work retry without a budget. So do dry runs, whose batches a
// store has admitted, and rejected bulk reads, which the stores already throttle.
func (c *Call) isSheddable() bool {
	switch c.Method {
	case transport.MethodGet, transport.MethodScan, transport.MethodPrewrite, transport.MethodReserveKeys:
		prewrite, _ := c.Request.(*pb.PrewriteRequest)
		return !isBackground(c.Request) && !prewrite.GetIsDryRun()
	}
	return false
}

func (c *Call) recordAttempt(err error) {
	c.Err = err
	if err == nil {
		c.WasSent, c.MayHaveApplied = true, true
		if c.Succeeded != nil {
			c.Succeeded.Store(true)
		}
		return
	}
	c.WasSent = c.WasSent || !kv.HasCode(err, pb.Code_CODE_NOT_SENT) && !errors.Is(err, metaclient.ErrClosed)
	c.MayHaveApplied = c.MayHaveApplied || MayHaveApplied(err)
}

// CallKey sends an idempotent request about the single key to its leader. It retries routing errors, overload and
// failovers until ctx ends.
func (r *Router) CallKey(
	ctx context.Context, key []byte, method transport.Method, request, response transport.Message,
) error {
	return r.Send(ctx, &Call{Method: method, Request: request, Response: response, Key: key})
}

// Send is CallKey for a Call. It returns call.Err, which is ErrRangeSplit if the keys need regrouping, and a
// *retry.Error or ctx.Err() if ctx ended.
func (r *Router) Send(ctx context.Context, call *Call) error {
	call.Err = r.sendAfterFailure(ctx, call, nil)
	return call.Err
}

// sendAfterFailure retries call until it has a result. cause is the transient failure of an earlier attempt, or nil.
func (r *Router) sendAfterFailure(ctx context.Context, call *Call, cause error) error {
	backoff, gate := NewBackoff(), r.NewRetryGate()
	defer gate.Close(ctx)
	retryCount, internalCount, overloadCount, timeoutFactor := 0, 0, 0, 1
	hasWaited := false         // One redirect after each wait is followed at once.
	var overloadTime time.Time // Of the first refusal.
	var outage outageTimer
	var lastTarget *node
	finishTrace := func() {}
	defer func() { finishTrace() }()
	if cause == nil && gate.HasOverloadedScope() && call.Method == transport.MethodGet && call.isSheddable() {
		if err := gate.AdmitFirstAttempt(ctx, Retry{Key: call.Key, IsRead: true}); err != nil {
			return err
		}
	}
	for {
		if cause != nil {
			if retryCount == 0 {
				ctx, finishTrace = r.startRetryTrace(ctx, call, lastTarget, cause)
			}
			if err := outage.recordFailure(ctx, call.Key, cause); err != nil {
				return err
			}
			coded := kv.ConvertError(cause)
			switch coded.Code {
			case pb.Code_CODE_OVERLOADED:
				if coded.IsQueueFull && admission.IsLowPriority(ctx) { // The call waits for its share until ctx ends.
					break
				}
				if overloadCount++; overloadCount == 1 {
					overloadTime = time.Now()
				} else if call.isSheddable() && overloadCount >= maxOverloadCount && time.Since(overloadTime) >= maxOverloadTime {
					return cause
				}
			case pb.Code_CODE_INTERNAL:
				if internalCount++; internalCount >= maxInternalCount {
					return cause
				}
			}
			if errors.Is(cause, transport.ErrTimeout) { // The store may need longer than the timeout for every attempt.
				timeoutFactor = min(timeoutFactor+1, maxTimeoutFactor)
			}
			retryCount++
			isRedirect := hasWaited && len(coded.Routes) > 0 && coded.Routes[0].GetLeaderNodeId() != 0
			hasWaited = retryCount > immediateRetryCount && !isRedirect || coded.Code == pb.Code_CODE_OVERLOADED
			next := Retry{
				Cause: cause, Key: call.Key, IsRead: call.Method == transport.MethodGet || call.Method == transport.MethodScan,
				IsKeyContended: coded.IsQueueFull && call.Method == transport.MethodReserveKeys,
			}
			if hasWaited {
				next.Delay = backoff.DrawDelay()
			}
			// No store throttles a bulk read of an unavailable range, so it waits outside the client's limit, like any other read.
			if isDelayedRead := next.IsRead && coded.Code != pb.Code_CODE_OVERLOADED; !call.isSheddable() && !isDelayedRead {
				_ = retry.Sleep(ctx, next.Delay) // The end of ctx is reported below.
			} else if err := gate.AdmitRetry(ctx, next); err != nil {
				return err
			}
			retry.ResetResponse(call.Response)
		}
		if ctx.Err() != nil {
			return newContextError(ctx, call, cause)
		}
		route, err := r.locateRange(ctx, call.Key, call.IsReverse)
		if err != nil {
			return err
		}
		if !call.fitsRoute(route) {
			return ErrRangeSplit
		}
		if call.IsReverse {
			route.hasReverseCall.Store(true)
		}
		r.startConfirmation(call, route)
		lastTarget = route.target.Load()
		err = r.callRoute(ctx, route, call.Method, call.Request, call.Response, timeoutFactor)
		if err == nil {
			err = r.finishConfirmation(ctx, call)
		}
		call.recordAttempt(err)
		switch {
		case err == nil:
			return nil
		case ctx.Err() != nil && errors.Is(err, ctx.Err()):
			return newContextError(ctx, call, cause)
		case !IsTransient(err):
			return err
		}
		cause = err
	}
}

func (c *Call) fitsRoute(route *Route) bool {
	return c.LastKey == nil || kv.IsBeforeEnd(c.LastKey, route.Range.EndKey)
}

func newContextError(ctx context.Context, call *Call, cause error) error {
	return retry.NewError(ctx, fmt.Sprintf("call the leader of key %.64q", call.Key), cause)
}
