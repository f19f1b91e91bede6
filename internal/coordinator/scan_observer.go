package coordinator

import "context"

// ScanObserver is called between two pages of a client's scan, on the goroutine of its loop, even if the page had no visible row. Exactly
// the rows that precede resumeKey in scan order have been yielded, so resumeKey is the start key of the remaining span (its end key in a
// reverse scan). It is never empty. A result of false ends the scan without an error.
type ScanObserver func(resumeKey []byte) bool

type scanObserverKey struct{}

// WithScanObserver returns a context whose client.Reader.ScanRange reports its progress to observer.
func WithScanObserver(ctx context.Context, observer ScanObserver) context.Context {
	return context.WithValue(ctx, scanObserverKey{}, observer)
}

// GetScanObserver returns the observer of ctx, or nil.
func GetScanObserver(ctx context.Context) ScanObserver {
	observer, _ := ctx.Value(scanObserverKey{}).(ScanObserver)
	return observer
}
