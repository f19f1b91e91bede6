package multiraft

import (
	"slices"
	"time"
)

// Each turn with proposals costs a sync, a frame to each eager follower, their syncs and their responses, however few proposals
// it has. While messages wait in queues or on the network anyway, a busy loop therefore collects its proposals. Appends and
// acknowledgements then arrive in batches by themselves, so a commit waits once, and not at each of its three steps.
// See journal/packet-budget.md and journal/network-waits.md.
const (
	// The queueing delay is the part of a round trip beyond floorFactor times its lowest value, which allows for the network's jitter.
	floorFactor = 3

	// A proposal waits for up to queueingFactor times a queueing delay of at least minQueueingDelay, or for a
	// lowest round trip of at least minSlowRoundTrip.
	minQueueingDelay    = 700 * time.Microsecond
	queueingFactor      = 4
	minSlowRoundTrip    = time.Millisecond
	maxProposalInterval = 3500 * time.Microsecond

	// While its clients are on a slow network, a node instead proposes once for each writesPerProposalTurn of a CPU's write budget.
	// An interval below pacedTurnInterval merges too little to be worth a timer.
	writesPerProposalTurn = 2

	// A loop is busy if it gets minBusyInputCount messages and commands in pacedTurnInterval, on average.
	// Its turns are that far apart while its proposals wait for at least minPacingProposalInterval.
	pacedTurnInterval         = time.Millisecond
	minPacingProposalInterval = 2 * pacedTurnInterval
	minBusyInputCount         = 4
)

// turnPacer spaces the turns of a loop, and those that propose. Only a loop's goroutine uses it.
type turnPacer struct {
	isBusy           bool
	proposalInterval time.Duration // 0 unless the loop is paced.
	inputCount       int           // Messages and commands since updateTime.
	updateTime       time.Time

	proposalTime time.Time // The start of the last turn that proposed.
	heldGroups   []*Group  // Groups whose proposals wait for proposalInterval, possibly with duplicates.
}

// updateInterval runs once for each tick.
func (p *turnPacer) updateInterval(proposalInterval time.Duration, now time.Time) {
	p.isBusy = time.Duration(p.inputCount)*pacedTurnInterval/minBusyInputCount >= now.Sub(p.updateTime)
	p.proposalInterval, p.inputCount, p.updateTime = 0, 0, now
	if p.isBusy {
		p.proposalInterval = proposalInterval
	}
}

// mayPropose reports whether the turn that began at now proposes.
func (p *turnPacer) mayPropose(now time.Time) bool {
	return now.Equal(p.proposalTime) || now.Sub(p.proposalTime) >= p.proposalInterval
}

// holdProposals reports whether the proposals of g wait for a later turn.
func (l *loop) holdProposals(g *Group) bool {
	p := &l.pacer
	if p.mayPropose(l.now) || !g.queue.hasProposals() {
		return false
	}
	p.heldGroups = append(p.heldGroups, g)
	return true
}

// releaseProposals makes this turn visit the held groups if it may propose.
func (l *loop) releaseProposals() {
	if p := &l.pacer; p.mayPropose(l.now) {
		for _, g := range p.heldGroups {
			g.markDirty()
		}
		p.heldGroups = resetSlice(p.heldGroups)
	}
}

// waitForTurn returns once the loop has input and its next turn is due.
func (l *loop) waitForTurn() {
	p := &l.pacer
	if len(p.heldGroups) > 0 {
		l.scheduleTurn(p.proposalTime.Add(p.proposalInterval))
	}
	if p.proposalInterval >= minPacingProposalInterval {
		time.Sleep(pacedTurnInterval - time.Since(l.now))
	}
	<-l.wakeup
}

// computeProposalInterval returns the interval for a busy loop. cpuWriteRate is that of transport.Server.GetCPUWriteRate. If it is 0,
// the result is the lower median over the monitored peers, which one slow peer does not raise.
func computeProposalInterval(peers []*peer, cpuWriteRate float64) time.Duration {
	if cpuWriteRate > 0 {
		if interval := time.Duration(writesPerProposalTurn / cpuWriteRate * float64(time.Second)); interval >= pacedTurnInterval {
			return interval
		}
		return 0
	}
	var intervals []time.Duration
	for _, p := range peers {
		if !p.isMonitored() || !p.isReachable() {
			continue
		}
		var interval time.Duration
		roundTrip, floor := p.latency.getRoundTrip()
		if queueingDelay := roundTrip - floorFactor*floor; queueingDelay >= minQueueingDelay {
			interval = queueingFactor * queueingDelay
		}
		if floor >= minSlowRoundTrip {
			interval = max(interval, floor)
		}
		intervals = append(intervals, min(interval, maxProposalInterval))
	}
	if len(intervals) == 0 {
		return 0
	}
	slices.Sort(intervals)
	return intervals[(len(intervals)-1)/2]
}
