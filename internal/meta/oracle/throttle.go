package oracle

import (
	"math"
	"time"
)

// The levels of a Throttle, in the order of the latency that they add. Each of the first pacingLevelCount levels
// lengthens the send interval by a factor of sqrt(2), up to 8 ms. Each of the next relayLevelCount levels directs an
// equal share of the callers to relays. The remaining levels lengthen the interval further, up to 16 ms.
const (
	firstSendInterval = 250 * time.Microsecond
	pacingLevelCount  = 11
	relayLevelCount   = 16
	lastRelayLevel    = pacingLevelCount + relayLevelCount
	maxLevel          = lastRelayLevel + 2

	// The level falls by one after lowUpdateCount updates below lowRateRatio of MaxRate, and by one with every update
	// below idleRateRatio.
	lowRateRatio   = 0.6
	lowUpdateCount = 5
	idleRateRatio  = 0.25
)

// Throttle decides how callers reduce their requests so that the leader's request rate stays below MaxRate. It reads no
// clock and is not safe for concurrent use.
type Throttle struct {
	MaxRate float64 // Requests per second.

	level    int
	lowCount int
}

// UpdateLevel takes the request rate since the previous call. Without relays, the relay levels are skipped.
func (t *Throttle) UpdateLevel(rate float64, hasRelays bool) {
	ratio, step := rate/t.MaxRate, 0
	if t.lowCount++; ratio >= lowRateRatio {
		t.lowCount = 0
	}
	switch {
	case ratio > 1:
		step = 1 + min(int(2*math.Log2(ratio)), 4)
	case ratio < idleRateRatio || t.lowCount >= lowUpdateCount:
		step, t.lowCount = -1, 0
	}
	t.level = min(max(t.level+step, 0), maxLevel)
	if !hasRelays && t.level > pacingLevelCount && t.level <= lastRelayLevel {
		if t.level = pacingLevelCount; step > 0 {
			t.level = lastRelayLevel + 1
		}
	}
}

// IsActive reports whether callers have any restriction.
func (t *Throttle) IsActive() bool { return t.level > 0 }

// GetSendInterval returns the minimum time between two requests of one caller.
func (t *Throttle) GetSendInterval() time.Duration {
	if t.level == 0 {
		return 0
	}
	stepCount := min(t.level, pacingLevelCount) - 1 + max(t.level-lastRelayLevel, 0)
	return time.Duration(float64(firstSendInterval) * math.Exp2(float64(stepCount)/2))
}

// GetRelayedFraction returns the fraction of the callers that should use a relay.
func (t *Throttle) GetRelayedFraction() float64 {
	return float64(min(max(t.level-pacingLevelCount, 0), relayLevelCount)) / relayLevelCount
}
