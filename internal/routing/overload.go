package routing

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/perkv/perkv/internal/admission"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/retry"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// Rejected low-priority requests of one client retry at lowPriorityRetryRate per second, after a burst of lowPriorityRetryBurst.
const lowPriorityRetryRate, lowPriorityRetryBurst = 1000, 20_000

var errScopeOverloaded error = kv.NewError(pb.Code_CODE_OVERLOADED,
	"the client's queue for an overloaded store or key is full, or longer than the deadline allows: lower the rate of its calls")

// rangeError attributes the failure of a request for several ranges to one of them.
type rangeError struct {
	error
	route *Route
}

func (e *rangeError) Unwrap() error { return e.error }

// AttributeError returns err, which a RetryGate then charges to route or its leader.
func AttributeError(err error, route *Route) error { return &rangeError{err, route} }

// Retry describes the next attempt of a request that starts new work.
type Retry struct {
	Cause error         // The transient failure of the last attempt.
	Delay time.Duration // The backoff. A retry without one follows a redirect, and waits for nothing.
	Key   []byte        // A key of the request.
	// IsKeyContended selects the budget of Key, unless a store has rejected the request.
	IsKeyContended bool
	IsRead         bool
}

// RetryGate is an admission.RetryGate that classifies errors. It lets low-priority calls pass, which the limiter does not count, and
// whose rejections must not lower the limit.
type RetryGate struct {
	router *Router
	gate   admission.RetryGate
}

// NewRetryGate returns a RetryGate, which the caller must close.
func (r *Router) NewRetryGate() RetryGate { return RetryGate{r, r.Limiter.NewRetryGate()} }

// AdmitRetry waits until the request may be repeated or ctx ends. Its error has CODE_OVERLOADED, and ends the call.
func (g *RetryGate) AdmitRetry(ctx context.Context, next Retry) error {
	failure := classifyFailure(next.Cause)
	if admission.IsLowPriority(ctx) {
		if failure != admission.FailureDelay && g.router.lowPriorityBudget.Wait(ctx) != nil {
			return next.Cause
		}
		_ = retry.Sleep(ctx, next.Delay) // The next attempt reports the end of ctx.
		return nil
	}
	isAdmitted := next.Delay == 0 || g.gate.AdmitRetry(ctx, admission.Retry{
		Failure: failure, Scope: g.selectScope(next, failure), Delay: next.Delay, HoldsKeys: ctx.Value(outageTimeoutKey{}) != nil,
	})
	switch {
	case isAdmitted:
		return nil
	case failure == admission.FailureDelay:
		return fmt.Errorf("%w: last failure: %v", errScopeOverloaded, next.Cause)
	}
	return next.Cause
}

// HasOverloadedScope reports whether AdmitFirstAttempt may wait.
func (g *RetryGate) HasOverloadedScope() bool { return g.gate.HasOverloadedScope() }

// AdmitFirstAttempt waits behind the calls that wait for the budget of first.Key, if it is contended, or of its leader. It fails if
// the call would not finish before its deadline.
func (g *RetryGate) AdmitFirstAttempt(ctx context.Context, first Retry) error {
	if admission.IsLowPriority(ctx) || !g.HasOverloadedScope() {
		return nil
	}
	isAdmitted := !first.IsKeyContended || g.gate.AdmitFirstAttempt(ctx, admission.RetryScope{Key: string(first.Key)})
	if route := g.router.GetCachedRoute(first.Key); isAdmitted && route != nil {
		isAdmitted = g.gate.AdmitFirstAttempt(ctx, admission.RetryScope{StoreID: route.GetTarget().GetNodeID(), IsRead: first.IsRead})
	}
	switch {
	case !isAdmitted:
		return errScopeOverloaded
	case ctx.Err() != nil:
		return retry.NewError(ctx, "wait in the client's queue", errScopeOverloaded)
	}
	return nil
}

func classifyFailure(cause error) admission.Failure {
	switch coded := kv.ConvertError(cause); {
	case coded.Code != pb.Code_CODE_OVERLOADED:
		return admission.FailureDelay
	case coded.IsQueueFull:
		return admission.FailureFullQueue
	}
	return admission.FailureRejection
}

func (g *RetryGate) selectScope(next Retry, failure admission.Failure) admission.RetryScope {
	route := g.router.GetCachedRoute(next.Key)
	if attributed, ok := errors.AsType[*rangeError](next.Cause); ok {
		route = attributed.route
	}
	switch {
	case route != nil && failure == admission.FailureRejection:
		return admission.RetryScope{StoreID: route.GetTarget().GetNodeID(), IsRead: next.IsRead}
	case route == nil, next.IsKeyContended:
		return admission.RetryScope{Key: string(next.Key)}
	case failure == admission.FailureDelay && !route.HasFailed(): // A key that stays locked must not use up the budget of its range.
		return admission.RetryScope{RangeID: route.Range.RangeId, Key: string(next.Key)}
	}
	return admission.RetryScope{RangeID: route.Range.RangeId}
}

// ExcludeCall stops counting the call against the client's limit, before a wait that loads no store.
func (g *RetryGate) ExcludeCall(ctx context.Context) {
	if !admission.IsLowPriority(ctx) {
		g.gate.ExcludeCall()
	}
}

// ResumeCall ends the wait of ExcludeCall. See admission.RetryGate.ResumeCall.
func (g *RetryGate) ResumeCall(ctx context.Context, isAfterOutage bool) error {
	if !admission.IsLowPriority(ctx) && !g.gate.ResumeCall(ctx, isAfterOutage) {
		return errScopeOverloaded
	}
	return nil
}

// Close ends the call under ctx.
func (g *RetryGate) Close(ctx context.Context) { g.gate.Close(ctx) }
