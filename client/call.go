package client

import (
	"context"
	"errors"
	"time"

	"github.com/perkv/perkv/internal/admission"
	"github.com/perkv/perkv/internal/event"
	"github.com/perkv/perkv/internal/routing"
)

// minBulkMutationCount is the number of mutations from which a commit is slow by design.
const minBulkMutationCount = 256

// errRejected is allocated once, because an overloaded client returns it for most calls.
var errRejected = convertError(admission.ErrRejected)

// callTicket is a call in flight. Its zero value is a call that has finished.
type callTicket struct {
	client    *Client
	ctx       context.Context
	trace     *event.Trace // Nil unless the call has several stages.
	start     event.Instant
	kind      event.Call
	isLimited bool // The limiter counts the call.
}

// startCall counts a call as in flight. New work may first wait or be rejected. A low-priority call is not counted once it
// has started, because it mostly waits for its share of a store.
func (c *Client) startCall(ctx context.Context, kind event.Call, isNewWork bool) (callTicket, error) {
	priority, _ := admission.GetPriority(ctx)
	if priority > admission.PriorityLow {
		return callTicket{}, newError(ErrInvalidArgument, "WithPriority has set priority=%d: expected PriorityNormal or PriorityLow", priority)
	}
	events := c.connection.Pool.Events
	ticket := callTicket{client: c, ctx: ctx, start: events.ReadClock(), kind: kind, isLimited: priority != admission.PriorityLow}
	if !ticket.isLimited {
		ticket.kind = event.CallBulk
	}
	if !isNewWork {
		c.limiter.StartCall()
	} else if err := c.admitCall(ctx, ticket); err != nil {
		ticket.isLimited = false
		ticket.finishCall(err)
		return callTicket{}, err
	}
	if !ticket.isLimited {
		c.limiter.FinishCall()
	}
	return ticket, nil
}

func (c *Client) admitCall(ctx context.Context, ticket callTicket) error {
	if c.limiter.TryAdmitCall() {
		return nil
	}
	err := c.limiter.AdmitCall(ctx)
	if errors.Is(err, admission.ErrRejected) {
		return errRejected // Recording the delay of each rejection would take a sixth of an overloaded client's CPU time.
	}
	if ticket.isLimited {
		c.connection.Pool.Events.RecordWait(ctx, event.StageAdmission, event.Node{}, ticket.start)
	}
	return convertError(err)
}

// startTracedCall is startCall for a call with several stages, which trace collects under the returned context.
func (c *Client) startTracedCall(
	ctx context.Context, trace *event.Trace, kind event.Call, isNewWork bool,
) (context.Context, callTicket, error) {
	ctx = trace.Start(ctx, c.connection.Pool.Events.ReadClock())
	ticket, err := c.startCall(ctx, kind, isNewWork)
	ticket.trace = trace
	return ctx, ticket, err
}

// finishCall ends the call with the result err.
func (t callTicket) finishCall(err error) {
	if t.client == nil {
		return
	}
	if t.isLimited {
		if err != nil && routing.IsTransient(err) { // This includes the end of the context, and an unknown outcome.
			t.client.limiter.RecordFailure()
			t.client.limiter.RecordCancellation(t.ctx)
		}
		t.client.limiter.FinishCall()
	}
	events := t.client.connection.Pool.Events
	now := events.ReadClock()
	t.client.connection.Meta.Load.RecordCall(t.kind, time.Duration(now-t.start), err != nil)
	if t.trace != nil && t.kind != event.CallBulk && events.IsSlow(t.start, now) {
		events.FinishTrace(t.trace, t.kind.String())
	}
}
