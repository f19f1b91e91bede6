package routing

import (
	"context"

	"github.com/perkv/perkv/internal/admission"
	"github.com/perkv/perkv/internal/event"
	"github.com/perkv/perkv/internal/transport"
)

// getStage returns the stage of a wait for method, or "" if its requests are slow by design or delay no caller.
func getStage(method transport.Method) string {
	switch method {
	case transport.MethodGet, transport.MethodScan:
		return event.StageRead
	case transport.MethodPrewrite, transport.MethodPrewriteOperations:
		return event.StagePrewrite
	case transport.MethodCommit, transport.MethodCommitOnePhase, transport.MethodCommitOperations:
		return event.StageCommit
	case transport.MethodExecuteBatch:
		return event.StageBatch
	case transport.MethodCheckStatus, transport.MethodResolveBatch:
		return event.StageStatus
	case transport.MethodReserveKeys:
		return event.StageLock
	}
	return ""
}

// attemptWait describes one attempt for the log of slow calls.
type attemptWait struct {
	target *node
	method transport.Method
	isBulk bool
	start  event.Instant
}

func (r *Router) startWait(target *node, method transport.Method, request transport.Message) attemptWait {
	return attemptWait{target, method, isBackground(request), r.pool.Events.ReadClock()}
}

// recordWait records the end of an attempt with the result err.
func (r *Router) recordWait(ctx context.Context, wait attemptWait, err error) {
	if err == nil && !r.pool.Events.IsWaitLong(wait.start) {
		return
	}
	stage := getStage(wait.method)
	if stage == "" || wait.isBulk || admission.IsLowPriority(ctx) {
		return
	}
	waited := event.Node{ID: wait.target.id}
	if endpoint := wait.target.endpoint.Load(); endpoint != nil {
		waited.Address = endpoint.address
	}
	r.pool.Events.RecordWait(ctx, stage, waited, wait.start, err != nil && IsTransient(err))
}

// startRetryTrace returns a context that makes the retries of call one slow call, unless they already belong to one. Each attempt
// is usually fast during a failover. failed is the target of the first attempt, or nil.
func (r *Router) startRetryTrace(ctx context.Context, call *Call, failed *node) (_ context.Context, finishTrace func()) {
	stage := getStage(call.Method)
	if stage == "" || isBackground(call.Request) || admission.IsLowPriority(ctx) || event.HasTrace(ctx) {
		return ctx, func() {}
	}
	trace, now := new(event.Trace), r.pool.Events.ReadClock()
	ctx = trace.Start(ctx, now)
	if failed != nil {
		r.recordWait(ctx, attemptWait{target: failed, method: call.Method, start: now}, call.Err)
	}
	return ctx, func() { r.pool.Events.FinishTrace(trace, stage) }
}
