package coordinator

import "context"

type restoreAccessKey struct{}

// WithRestoreAccess marks the reads, loads and commits under the returned context as those of a restore, which the ranges that it has
// protected still serve. That includes the read with which a commit probes a range.
func WithRestoreAccess(ctx context.Context) context.Context {
	return context.WithValue(ctx, restoreAccessKey{}, true)
}

func hasRestoreAccess(ctx context.Context) bool { return ctx.Value(restoreAccessKey{}) != nil }
