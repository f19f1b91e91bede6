package multiraft

import (
	"slices"
	"sync/atomic"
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

	// From minSyncQueueingDelay on, a busy node spends at most 1/syncLatencyFactor of the time in syncs, unless the interval would
	// exceed syncQueueingFactor times the queueing delay, or maxSyncInterval. That matters if several stores share a disk.
	minSyncQueueingDelay = 700 * time.Microsecond
	syncLatencyFactor    = 5
	syncQueueingFactor   = 8
	maxSyncInterval      = 8 * time.Millisecond
)

// turnPacer holds the minimum time between the starts of two turns. Only a loop's goroutine modifies it.
type turnPacer struct {
	interval   time.Duration // 0, or from minTurnInterval to maxTurnInterval.
	inputCount int           // Messages and commands since updateTime.
	updateTime time.Time
	isBusy     atomic.Bool // The input would suffice for maxTurnInterval. The monitor reads it.
}

// updateInterval runs once for each tick.
func (p *turnPacer) updateInterval(queueingDelay time.Duration, now time.Time) {
	hasInput := func(interval time.Duration) bool {
		return time.Duration(p.inputCount)*interval/minPacedInputCount >= now.Sub(p.updateTime)
	}
	p.isBusy.Store(hasInput(maxTurnInterval))
	p.interval = min(queueingDelay, maxTurnInterval)
	if p.interval < minTurnInterval || !hasInput(p.interval) {
		p.interval = 0
	}
	p.inputCount, p.updateTime = 0, now
}

// updatePacing publishes the queueing delay to the loops, and sets the log's sync interval. The monitor calls it once a tick.
func (h *Host) updatePacing(peers []*peer) {
	queueingDelay, syncInterval := estimateQueueingDelay(peers), time.Duration(0)
	h.latency.queueingDelay.Store(int64(queueingDelay))
	if queueingDelay >= minSyncQueueingDelay && slices.ContainsFunc(h.loops, func(l *loop) bool { return l.pacer.isBusy.Load() }) {
		syncLatency := time.Duration(h.latency.syncUs.Load()) * time.Microsecond
		syncInterval = min(syncLatencyFactor*syncLatency, syncQueueingFactor*queueingDelay, maxSyncInterval)
	}
	h.log.SetSyncInterval(syncInterval)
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
