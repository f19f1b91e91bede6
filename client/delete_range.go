package client

import (
	"bytes"
	"context"

	"github.com/perkv/perkv/internal/admission"
	"github.com/perkv/perkv/internal/coordinator"
)

// DeleteRange deletes the rows of [start, end) that were committed before the call. An empty end is unbounded. A key that is written
// after the deletion has begun keeps its new value, and older snapshots keep their rows.
//
// It runs many transactions, at PriorityLow unless ctx has a priority, so it is not atomic. After any error, a part of the rows may be
// deleted, now or shortly afterwards. Repeat the call to delete the rest.
func (c *Client) DeleteRange(ctx context.Context, start, end []byte) error {
	if err := c.checkOpen(); err != nil {
		return err
	}
	if err := validateBounds(start, end); err != nil {
		return err
	}
	if len(end) > 0 && bytes.Compare(start, end) > 0 {
		return newError(ErrInvalidArgument, "start=%.64q is above end=%.64q: expected the lower bound first", start, end)
	}
	ctx = priorityDefault{priority: PriorityLow, isSet: true}.applyTo(admission.WithoutMemoryCharge(ctx))
	ts, err := c.fetchStartTimestamp(ctx, true)
	if err != nil {
		return err
	}
	start, end = cloneKeyValue(start, end)
	deletion := coordinator.SpanDeletion{StartKey: start, EndKey: end, BoundTS: ts, ArrivalTS: ts}
	return convertError(c.connection.Coordinator.DeleteSpan(ctx, deletion))
}
