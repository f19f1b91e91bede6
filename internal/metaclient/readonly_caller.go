package metaclient

import "context"

type readOnlyCallerKey struct{}

// WithReadOnlyCaller returns a context in which a snapshot of package client holds back GC only as the readonly role may.
func WithReadOnlyCaller(ctx context.Context) context.Context {
	return context.WithValue(ctx, readOnlyCallerKey{}, true)
}

// HasReadOnlyCaller reports whether ctx derives from WithReadOnlyCaller.
func HasReadOnlyCaller(ctx context.Context) bool { return ctx.Value(readOnlyCallerKey{}) != nil }
