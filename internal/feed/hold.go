package feed

import (
	"context"
	"time"

	"github.com/perkv/perkv/internal/kv"
)

const (
	// The hold of a feed is renewed holdRenewalsPerTTL times in its TTL, within these bounds.
	holdRenewalsPerTTL               = 8
	minHoldInterval, maxHoldInterval = 50 * time.Millisecond, 5 * time.Second
)

// PlanHoldRenewal returns the interval at which a running feed renews its hold, and the TTL of each renewal. That includes one
// interval, so that the hold outlasts the consumer's last activity by ttl.
func PlanHoldRenewal(ttl time.Duration) (interval, renewalTTL time.Duration) {
	interval = min(max(ttl/holdRenewalsPerTTL, minHoldInterval), maxHoldInterval)
	return interval, max(ttl, ttl+interval) // The sum may overflow.
}

type cursorHoldKey struct{}

// WithCursorHold returns a context in which client.CreateHold sets the hold of a feed that ends at untilTS. If that is 0, the age of
// the hold counts as the lag of a consumer. A feed with an end leaves a hold that is expected to age.
func WithCursorHold(ctx context.Context, untilTS kv.Timestamp) context.Context {
	return context.WithValue(ctx, cursorHoldKey{}, untilTS == 0)
}

// IsCursorHold reports whether the age of a hold that is set with ctx counts as the lag of a consumer.
func IsCursorHold(ctx context.Context) bool { return ctx.Value(cursorHoldKey{}) == true }
