package store

import "time"

// The heartbeats are most of a meta leader's load. If each store sent the next one as soon as the last had returned, all of them
// would queue at a leader that is short of CPU, ahead of its Raft messages and timestamps.
const (
	// minPacedStoreCount is the size from which a cluster's heartbeats can be such a queue.
	minPacedStoreCount = 17
	// The pause after a heartbeat is roundTripPauseFactor times its round trip, up to maxHeartbeatPause. That is well below the 3 s
	// after which meta takes a store for down.
	roundTripPauseFactor = 4
	maxHeartbeatPause    = 1500 * time.Millisecond
)

// heartbeatPacer selects the least pause between two heartbeats. Its zero value is ready.
type heartbeatPacer struct{ lastRoundTrip time.Duration }

// selectPause takes the lower of the last two round trips, so that a failover of meta does not delay the reports to its new leader.
func (p *heartbeatPacer) selectPause(roundTrip time.Duration, storeCount uint32) time.Duration {
	sustainedRoundTrip := min(roundTrip, p.lastRoundTrip)
	if p.lastRoundTrip = roundTrip; storeCount < minPacedStoreCount {
		return minHeartbeatInterval
	}
	return min(max(roundTripPauseFactor*sustainedRoundTrip, minHeartbeatInterval), maxHeartbeatPause)
}
