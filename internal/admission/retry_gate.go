package admission

import (
	"context"
	"time"

	"github.com/perkv/perkv/internal/retry"
)

const (
	// A call's first retries after an overload need no token while no other call waits for one. They keep their slot, so the limit
	// paces them. The backoffs of freeFullQueueCount retries outlast a queue that a burst has filled for some milliseconds.
	freeRejectionCount, freeFullQueueCount = 2, 6
	// After those, a call waits for its store's budget only behind fewer calls than minRejectedWaiterCount, which slows a closed loop
	// down instead of failing its calls, or than the client finishes in rejectedWaitTime.
	minRejectedWaiterCount = 2000
	rejectedWaitTime       = time.Second
	// maxAttemptTime is the time that an attempt on an overloaded store or key may need. A call that has waited for less needs only
	// as long as it has waited.
	maxAttemptTime = time.Second
)

// Failure classifies the transient failure of an attempt.
type Failure uint8

// The kinds of Failure.
const (
	FailureDelay     Failure = iota // The attempt found no leader, or has timed out.
	FailureFullQueue                // The queue of one key or range is full.
	FailureRejection                // An overloaded store has rejected the attempt.
)

// Retry describes the next attempt of a request.
type Retry struct {
	Failure Failure
	Scope   RetryScope
	Delay   time.Duration // The backoff.
	// HoldsKeys is set if the caller learns only from its attempts that it must release other keys. It then waits for no other call
	// after FailureDelay.
	HoldsKeys bool
}

// RetryGate controls the retries of one request that starts new work. Every attempt counts against the limit, and needs a token of
// the scope that has failed.
type RetryGate struct {
	exclusion     Exclusion
	account       retryAccount
	overloadCount int  // The failures other than FailureDelay.
	needsToken    bool // ExcludeCall has returned one.
}

// NewRetryGate returns a RetryGate for a call that l counts. The caller must close it.
func (l *Limiter) NewRetryGate() RetryGate {
	return RetryGate{exclusion: Exclusion{Limiter: l}, account: retryAccount{table: &l.retryBudgets}}
}

// AdmitRetry waits until the request may be repeated or ctx ends. It returns false if the call must fail instead.
// Only FailureRejection affects the calls of other scopes: it lowers the limit.
func (g *RetryGate) AdmitRetry(ctx context.Context, next Retry) bool {
	l, maxWaiterCount, isFree := g.exclusion.Limiter, burstWaiterCount, false
	switch next.Failure {
	case FailureFullQueue:
		g.overloadCount++
		isFree = g.overloadCount <= freeFullQueueCount
	case FailureRejection:
		l.RecordRejection(next.Scope.StoreID)
		g.overloadCount++
		if isFree = g.overloadCount <= freeRejectionCount; !isFree {
			maxWaiterCount = max(int(float64(l.throughput.Load())*rejectedWaitTime.Seconds()), minRejectedWaiterCount)
		}
	}
	if ctx.Err() != nil { // The failure may be that of ctx, which consumes no token. See Close.
		return true
	}
	g.account.selectBudget(next.Scope)
	g.exclusion.SetExcluded(!isFree)
	_ = retry.Sleep(ctx, next.Delay) // The next attempt reports the end of ctx.
	switch {
	case next.Failure == FailureDelay && next.HoldsKeys:
		g.exclusion.SetExcluded(false)
	case isFree && !l.retryBudgets.hasWaiters(next.Scope):
		l.RequeueCall(ctx)
	default:
		return g.waitForToken(ctx, maxWaiterCount)
	}
	return true
}

// HasOverloadedScope reports whether AdmitFirstAttempt may wait. It costs one atomic load.
func (g *RetryGate) HasOverloadedScope() bool {
	return g.account.table.overloadWaiterCount.Load() > 0 && g.account.budget == nil
}

// AdmitFirstAttempt waits behind the calls that wait for the budget of scope. A new call would otherwise overtake them, and load the
// scope for free. Its result is that of AdmitRetry.
func (g *RetryGate) AdmitFirstAttempt(ctx context.Context, scope RetryScope) bool {
	if !g.HasOverloadedScope() || !g.account.table.hasWaiters(scope) {
		return true
	}
	g.account.selectBudget(scope)
	return g.waitForToken(ctx, burstWaiterCount)
}

// waitForToken also waits for room. Behind an overloaded scope's queue, it starts no attempt that would probably time out.
func (g *RetryGate) waitForToken(ctx context.Context, maxWaiterCount int) bool {
	startTime := time.Now()
	if !g.account.waitForToken(ctx, maxWaiterCount, func() { g.exclusion.SetExcluded(true) }) {
		g.account.close(false)
		return false
	}
	if scope := g.account.budget.scope; ctx.Err() == nil && scope.isOverloadScope() &&
		isDeadlineWithin(ctx, min(time.Since(startTime), maxAttemptTime)) && g.account.table.hasWaiters(scope) {
		g.account.returnToken()
		g.account.close(false)
		return false
	}
	g.waitForRoom(ctx)
	return true
}

func (g *RetryGate) waitForRoom(ctx context.Context) {
	g.exclusion.SetExcluded(false)
	g.exclusion.Limiter.RequeueCall(ctx)
}

// ExcludeCall stops counting the call against the limit, before a wait that loads no store. It returns the call's token, which the
// calls that need no such wait would lack meanwhile.
func (g *RetryGate) ExcludeCall() {
	g.exclusion.SetExcluded(true)
	g.needsToken = g.account.returnToken() || g.needsToken
}

// ResumeCall ends the wait of ExcludeCall. The call then waits for a token if it had one, and for room, ahead of new work.
// isAfterOutage requests a limit if many calls are about to follow. The result is that of AdmitRetry.
func (g *RetryGate) ResumeCall(ctx context.Context, isAfterOutage bool) bool {
	if isAfterOutage {
		g.exclusion.Limiter.RecordResumption()
	}
	if g.needsToken {
		g.needsToken = false
		return g.waitForToken(ctx, burstWaiterCount)
	}
	g.waitForRoom(ctx)
	return true
}

// Close ends the call under ctx. Unless ctx has ended, the last attempt has got a response, which pays for further retries.
func (g *RetryGate) Close(ctx context.Context) {
	g.exclusion.SetExcluded(false)
	if g.account.budget == nil {
		return
	}
	hasResponse := ctx.Err() == nil
	if !hasResponse {
		g.account.passToken()
	}
	g.account.close(hasResponse)
}
