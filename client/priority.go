package client

import (
	"context"
	"slices"

	"github.com/perkv/perkv/internal/admission"
	"github.com/perkv/perkv/internal/coordinator"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// Priority selects how a call competes for the stores.
type Priority uint8

// The priorities.
const (
	// PriorityNormal is the default.
	PriorityNormal = Priority(admission.PriorityNormal)
	// PriorityLow is for reports, exports and retention jobs. While a store has other work, all such calls together get
	// a bounded share of it, and so take longer. A normal write to a key that a low-priority transaction has locked
	// aborts that transaction with ErrConflict.
	PriorityLow = Priority(admission.PriorityLow)
)

// maxLowPriorityAttemptCount is the number of aborts after which RunTransaction uses PriorityNormal, so that normal
// writes cannot starve it.
const maxLowPriorityAttemptCount = 3

// WithPriority returns a context whose calls have priority, whatever Config.Priority is. A snapshot or transaction keeps
// the priority with which it was opened, for the calls whose context has none. An undefined priority fails the reads and
// commits with ErrInvalidArgument.
func WithPriority(ctx context.Context, priority Priority) context.Context {
	return admission.WithPriority(ctx, admission.Priority(priority))
}

// priorityDefault is the priority of the calls whose context has none. Its zero value leaves the choice to the call.
type priorityDefault struct {
	priority   Priority
	isSet      bool
	isOverride bool // The priority also replaces that of the context.
}

// applyTo returns ctx with the priority of its call.
func (d priorityDefault) applyTo(ctx context.Context) context.Context {
	if !d.isSet {
		return ctx
	}
	if _, isSet := admission.GetPriority(ctx); isSet && !d.isOverride {
		return ctx
	}
	return WithPriority(ctx, d.priority)
}

// getSnapshotPriority returns the default for a snapshot or transaction that is opened under ctx.
func (c *Client) getSnapshotPriority(ctx context.Context) priorityDefault {
	if priority, isSet := admission.GetPriority(ctx); isSet {
		return priorityDefault{priority: Priority(priority), isSet: true}
	}
	return c.priority
}

// needsChunks reports whether a batch of size bytes has low priority and exceeds one unit of a store's pacer. Only a
// transaction can be divided.
func needsChunks(ctx context.Context, operations []Operation, size int) bool {
	if len(operations) <= admission.PacedWriteKeyCount && size <= admission.PacedWriteSize {
		return false
	}
	if priority, isSet := admission.GetPriority(ctx); isSet {
		return priority == admission.PriorityLow
	}
	return coordinator.IsBulkDelete(len(operations)) && !slices.ContainsFunc(operations, func(operation Operation) bool {
		return operation.kind != pb.OperationKind_OPERATION_KIND_DELETE
	})
}
