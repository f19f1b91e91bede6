package routing

import (
	"context"

	"github.com/perkv/perkv/internal/admission"
	"github.com/perkv/perkv/internal/event"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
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
	stage, now := getStage(wait.method), r.pool.Events.ReadClock()
	// A read that succeeds is a call of its own, or the end of its retries.
	if err == nil && (!r.pool.Events.IsWaitLong(wait.start, now) || stage == event.StageRead && !r.pool.Events.IsSlow(wait.start, now)) {
		return
	}
	if stage == "" || wait.isBulk || admission.IsLowPriority(ctx) {
		return
	}
	r.pool.Events.RecordWait(ctx, stage, wait.target.describeNode(), wait.start)
	if err != nil && IsTransient(err) {
		recordRetry(ctx, wait.target, err)
	}
}

// recordRetry attributes the retries after err to target, which may be nil, unless it has only redirected the request.
func recordRetry(ctx context.Context, target *node, err error) {
	if target == nil || kv.HasCode(err, pb.Code_CODE_NOT_LEADER) || kv.HasCode(err, pb.Code_CODE_RANGE_MISMATCH) {
		event.RecordFailure(ctx, event.Node{})
	} else {
		event.RecordFailure(ctx, target.describeNode())
	}
}

func (n *node) describeNode() event.Node {
	if endpoint := n.endpoint.Load(); endpoint != nil {
		return event.Node{ID: n.id, Address: endpoint.address}
	}
	return event.Node{ID: n.id}
}

// startRetryTrace returns a context that makes the retries of call one slow call, unless they already belong to one. Each attempt
// is usually fast during a failover. failed is the target of the first attempt, or nil, and cause its failure.
func (r *Router) startRetryTrace(ctx context.Context, call *Call, failed *node, cause error) (_ context.Context, finishTrace func()) {
	stage := getStage(call.Method)
	if stage == "" || isBackground(call.Request) || admission.IsLowPriority(ctx) || event.HasTrace(ctx) {
		return ctx, func() {}
	}
	trace := new(event.Trace)
	ctx = trace.Start(ctx, r.pool.Events.ReadClock())
	recordRetry(ctx, failed, cause)
	return ctx, func() { r.pool.Events.FinishTrace(trace, stage) }
}
