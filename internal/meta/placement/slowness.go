package placement

import (
	"math"
	"slices"
	"time"

	"github.com/perkv/perkv/internal/kv"
)

// A group of batches waits for the slowest leader of its keys, so one slow machine sets the latency of every hot key.
// See journal/scale.md.
const (
	// A store's penalty rises while its replication latency exceeds slowLatencyFactor times the median of the stores
	// plus minLatencyExcess, and falls while it is below normalLatencyFactor times the median or unknown.
	slowLatencyFactor   = 1.5
	normalLatencyFactor = 1.2
	minLatencyExcess    = time.Millisecond
	// The rates are per second. The slow decay keeps a store that is fast only without leaders from oscillating.
	penaltyGrowthRate = 0.05
	penaltyDecayRate  = 0.005
	maxLeaderPenalty  = 1.5
	// The planner sees a penalty in steps of penaltyStep, because each leader transfer loses the range's reservations.
	penaltyStep = 0.3
	// minMeasuredStoreCount is the number of latencies from which their median describes a normal store.
	minMeasuredStoreCount = 5
)

// penaltyController derives each store's LeaderPenalty from the history of its ReplicationLatency.
type penaltyController struct {
	updateTime time.Time
	penalties  map[kv.NodeID]storePenalty
}

type storePenalty struct{ exact, applied float64 }

// updatePenalties sets the LeaderPenalty of stores.
func (c *penaltyController) updatePenalties(stores []Store, now time.Time) {
	elapsedSeconds := min(now.Sub(c.updateTime), 2*time.Second).Seconds()
	median := findMedianLatency(stores)
	penalties := map[kv.NodeID]storePenalty{}
	for index := range stores {
		store := &stores[index]
		previous := c.penalties[store.NodeID]
		penalty, latency := previous.exact, float64(store.ReplicationLatency)
		switch {
		case median == 0 || !store.IsUp || latency < normalLatencyFactor*median:
			penalty -= penaltyDecayRate * elapsedSeconds
		case latency > slowLatencyFactor*median+float64(minLatencyExcess):
			penalty += penaltyGrowthRate * elapsedSeconds
		}
		if penalty > 0 {
			penalty, store.LeaderPenalty = min(penalty, maxLeaderPenalty), previous.applied
			if penalty == maxLeaderPenalty || math.Abs(penalty-previous.applied) >= penaltyStep {
				store.LeaderPenalty = penalty
			}
			penalties[store.NodeID] = storePenalty{penalty, store.LeaderPenalty}
		}
	}
	c.updateTime, c.penalties = now, penalties
}

// findMedianLatency returns nanoseconds, or 0 if too few stores have a measurement.
func findMedianLatency(stores []Store) float64 {
	var latencies []time.Duration
	for _, store := range stores {
		if store.IsUp && store.ReplicationLatency > 0 {
			latencies = append(latencies, store.ReplicationLatency)
		}
	}
	if len(latencies) < minMeasuredStoreCount {
		return 0
	}
	slices.Sort(latencies)
	return float64(latencies[len(latencies)/2])
}
