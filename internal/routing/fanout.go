package routing

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// firstAttempts collects the results of the first attempts of SendAll. Its callbacks can outlive SendAll, so they do
// not touch the calls.
type firstAttempts struct {
	results      []error
	pendingCount atomic.Int32
	// events carries the index of each failed attempt, and is closed after the last attempt. If all succeed, the caller
	// wakes once.
	events chan int
}

// SendAll sends calls in parallel and sets the Err of each. It returns nil if every call succeeded or ended with
// ErrRangeSplit. Otherwise it returns the failure that made it abandon the remaining retries.
// The first attempts use no goroutine; only retries do.
func (r *Router) SendAll(ctx context.Context, calls []Call) error {
	switch {
	case len(calls) == 0:
		return nil
	case len(calls) == 1:
		return ignoreRangeSplit(r.Send(ctx, &calls[0]))
	case ctx.Err() != nil:
		err := newContextError(ctx, &calls[0], nil)
		for i := range calls {
			calls[i].Err = err
		}
		return err
	}
	attempts := r.startAttempts(ctx, calls)
	var retries *retryGroup // Nil until an attempt fails.
	handleFailure := func(index int, err error) {
		if retries == nil {
			retries = newRetryGroup(ctx, len(calls))
		}
		retries.handleFailure(r, calls, index, err)
	}
	isPending := true
	for isPending && ctx.Err() == nil {
		var index int
		select {
		case index, isPending = <-attempts.events:
		case <-ctx.Done():
			continue
		}
		if isPending {
			handleFailure(index, attempts.results[index])
		}
	}
	for index := 0; index < len(calls) && !isPending; index++ {
		if attempts.results[index] != nil {
			continue
		}
		if err := r.finishConfirmation(ctx, &calls[index]); err != nil && ctx.Err() != nil {
			isPending = true
		} else if err != nil {
			handleFailure(index, err)
		}
	}

	var err error
	if retries != nil {
		err = retries.waitForRetries()
	}
	for i := range calls {
		switch {
		case retries != nil && retries.isHandled[i]:
		case isPending:
			calls[i].recordAttempt(ctx.Err())
		default:
			calls[i].recordAttempt(nil)
		}
	}
	if err == nil && isPending {
		return newContextError(ctx, &calls[0], nil)
	}
	return err
}

// startAttempts also completes the attempt of a call with MayRunInline, if its leader is in this process.
func (r *Router) startAttempts(ctx context.Context, calls []Call) *firstAttempts {
	attempts := &firstAttempts{results: make([]error, len(calls)), events: make(chan int, len(calls))}
	attempts.pendingCount.Store(int32(len(calls)))
	var runInline func()
	for i := range calls {
		call := &calls[i]
		succeeded := call.Succeeded
		complete := func(err error) {
			if err != nil {
				attempts.results[i] = err
				attempts.events <- i
			} else if succeeded != nil {
				succeeded.Store(true)
			}
			if attempts.pendingCount.Add(-1) == 0 {
				close(attempts.events)
			}
		}
		switch route := r.cache.findRoute(call.Key, call.IsReverse); {
		case route == nil || !call.fitsRoute(route):
			complete(kv.NewError(pb.Code_CODE_NOT_SENT, "no cached range holds the keys of the request"))
		case call.MayRunInline && runInline == nil && route.isLocal():
			runInline = func() { complete(r.CallRoute(ctx, route, call.Method, call.Request, call.Response)) }
		default:
			r.startConfirmation(call, route)
			r.StartTracedRoute(ctx, route, call.Method, call.Request, call.Response, complete)
		}
	}
	if runInline != nil {
		runInline()
	}
	return attempts
}

// retryGroup runs the retries of SendAll, and cancels them at the first permanent failure.
type retryGroup struct {
	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
	isHandled  []bool // For each call, whether handleFailure has received it.
	failOnce   sync.Once
	firstError error
}

func newRetryGroup(ctx context.Context, callCount int) *retryGroup {
	group := &retryGroup{isHandled: make([]bool, callCount)}
	group.ctx, group.cancel = context.WithCancel(ctx)
	return group
}

// handleFailure starts the retries of a call at once: a slow call must not delay the redirect of another.
func (g *retryGroup) handleFailure(router *Router, calls []Call, index int, err error) {
	call := &calls[index]
	g.isHandled[index] = true
	if call.recordAttempt(err); !IsTransient(err) {
		g.recordFailure(err)
		return
	}
	g.goroutines.Go(func() {
		if call.Err = router.sendAfterFailure(g.ctx, call, err); ignoreRangeSplit(call.Err) != nil {
			g.recordFailure(call.Err)
		}
	})
}

func (g *retryGroup) recordFailure(err error) {
	g.failOnce.Do(func() { g.firstError = err })
	g.cancel()
}

func (g *retryGroup) waitForRetries() error {
	g.goroutines.Wait()
	g.cancel()
	return g.firstError
}

func ignoreRangeSplit(err error) error {
	if errors.Is(err, ErrRangeSplit) {
		return nil
	}
	return err
}
