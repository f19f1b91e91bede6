package feed

import "time"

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
