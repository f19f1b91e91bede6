package routing

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/perkv/perkv/internal/admission"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/retry"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// unpacedRetryDelay precedes a retry to one overloaded store of many, which no limit paces. That store rejects a timestamp for up to
// 500 ms, so the usual backoff alone would multiply its requests by ten.
const unpacedRetryDelay = 50 * time.Millisecond

// retryBudget paces the retries of refused requests. A bounded number of callers wait for its refill, which slows a
// closed loop down instead of failing its calls.
type retryBudget struct {
	tokens      *rate.Limiter
	waiterCount atomic.Int32
}

func newRetryBudget() *retryBudget {
	return &retryBudget{tokens: rate.NewLimiter(overloadRetryRate, overloadRetryBudget)}
}

func (b *retryBudget) waitForToken(ctx context.Context) bool {
	defer b.waiterCount.Add(-1)
	return b.waiterCount.Add(1) <= maxOverloadWaiterCount && b.tokens.Wait(ctx) == nil
}

// RetryGate applies the client's overload control to the retries of one request that starts new work.
type RetryGate struct {
	router        *Router
	exclusion     admission.Exclusion
	overloadCount int
}

// NewRetryGate returns a RetryGate, which the caller must close.
func (r *Router) NewRetryGate() RetryGate {
	return RetryGate{router: r, exclusion: admission.Exclusion{Limiter: r.Limiter}}
}

// AdmitRetry waits until the request may be repeated after the transient failure cause, and reports whether it may.
// Only the refusal of an overloaded store affects other calls: it lowers the limit, and its retry waits for room.
func (g *RetryGate) AdmitRetry(ctx context.Context, cause error) bool {
	r, coded := g.router, kv.ConvertError(cause)
	if admission.IsLowPriority(ctx) { // The limiter does not count the call, and its rejections must not lower the limit.
		return coded.Code != pb.Code_CODE_OVERLOADED || r.lowPriorityBudget.tokens.Wait(ctx) == nil
	}
	if coded.Code != pb.Code_CODE_OVERLOADED || coded.IsQueueFull {
		g.exclusion.SetExcluded(true)
		return !coded.IsQueueFull || r.fullQueueBudget.waitForToken(ctx)
	}
	g.overloadCount++
	isFree := r.Limiter.RecordRejection() && g.overloadCount <= freeOverloadRetryCount
	if g.exclusion.SetExcluded(!isFree); !isFree && !r.overloadBudget.waitForToken(ctx) {
		return false
	}
	if !isFree && r.Limiter.IsMinorityCongested() {
		_ = retry.Sleep(ctx, unpacedRetryDelay+rand.N(unpacedRetryDelay)) // The next attempt reports the end of ctx.
	}
	g.exclusion.SetExcluded(false)
	r.Limiter.RequeueCall(ctx)
	return true
}

// ExcludeCall stops counting the call against the client's limit, before a wait that loads no store.
func (g *RetryGate) ExcludeCall() { g.exclusion.SetExcluded(true) }

// ResumeCall ends the wait of ExcludeCall. The call then waits for room, ahead of new work.
func (g *RetryGate) ResumeCall(ctx context.Context) {
	if !admission.IsLowPriority(ctx) {
		g.router.Limiter.RecordResumption()
		g.exclusion.SetExcluded(false)
		g.router.Limiter.RequeueCall(ctx)
	}
}

// Close subjects the call to the limit again.
func (g *RetryGate) Close() { g.exclusion.SetExcluded(false) }
