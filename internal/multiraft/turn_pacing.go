package multiraft

import (
	"slices"
	"time"
)

// Each turn of a loop costs a sync, a frame to each peer and an entry for each group, however little input it has. While
// messages wait in queues anyway, a loop therefore collects its input for about as long. See journal/pacing.md.
const (
	// The queueing delay is the part of a round trip beyond floorFactor times its lowest value, which allows for the network's jitter.
	floorFactor     = 3
	minTurnInterval = 1500 * time.Microsecond
	maxTurnInterval = 4 * time.Millisecond
	// minPacedInputCount is the number of messages and commands that a paced turn must collect on average.
	minPacedInputCount = 4
)

// turnPacer holds the minimum time between the starts of two turns. Only a loop's goroutine uses it.
type turnPacer struct {
	interval   time.Duration // 0, or from minTurnInterval to maxTurnInterval.
	inputCount int           // Messages and commands since updateTime.
	updateTime time.Time
}

// updateInterval runs once for each tick.
func (p *turnPacer) updateInterval(queueingDelay time.Duration, now time.Time) {
	interval := min(queueingDelay, maxTurnInterval)
	if interval < minTurnInterval || time.Duration(p.inputCount)*interval/minPacedInputCount < now.Sub(p.updateTime) {
		interval = 0
	}
	*p = turnPacer{interval: interval, updateTime: now}
}

// waitForTurn returns once the turn after the one that began at startTime is due.
func (p *turnPacer) waitForTurn(startTime time.Time) {
	if p.interval > 0 {
		time.Sleep(p.interval - time.Since(startTime))
	}
}

// estimateQueueingDelay returns the lower median of the monitored peers' queueing delays, which one slow peer does not raise.
func estimateQueueingDelay(peers []*peer) time.Duration {
	var delays []time.Duration
	for _, p := range peers {
		if p.isMonitored() && p.isReachable() {
			delays = append(delays, p.latency.getQueueingDelay())
		}
	}
	if len(delays) == 0 {
		return 0
	}
	slices.Sort(delays)
	return delays[(len(delays)-1)/2]
}
