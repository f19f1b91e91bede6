package admission

import "context"

// Priority is the scheduling class of a call.
type Priority uint8

// The priorities.
const (
	PriorityNormal Priority = iota
	PriorityLow
)

type priorityKey struct{}

// WithPriority returns a context whose calls have priority.
func WithPriority(ctx context.Context, priority Priority) context.Context {
	return context.WithValue(ctx, priorityKey{}, priority)
}

// GetPriority returns the priority of ctx, and whether WithPriority has set it. The default is PriorityNormal.
func GetPriority(ctx context.Context) (priority Priority, isSet bool) {
	priority, isSet = ctx.Value(priorityKey{}).(Priority)
	return priority, isSet
}

// IsLowPriority reports whether the calls of ctx have PriorityLow.
func IsLowPriority(ctx context.Context) bool {
	priority, _ := GetPriority(ctx)
	return priority == PriorityLow
}
