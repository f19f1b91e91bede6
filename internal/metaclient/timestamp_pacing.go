package metaclient

import (
	"cmp"
	"time"
)

// A hundred callers can send more packets than the leader's machine forwards. A queue then forms in front of the leader, whose own
// CPU usage does not show it. A caller measures it as the time by which the leader's reply follows the attestations of the same
// attempt, which cancels the delays of the caller's own machine. See journal/oracle-pacing.md.
const (
	// The interval settles where the median queue delay is toleratedQueueDelay plus the interval over intervalsPerQueueDelay. A call
	// waits for half an interval on average, so a longer interval would cost more than the queue that it removes.
	toleratedQueueDelay    = 500 * time.Microsecond
	intervalsPerQueueDelay = 8

	// Each sample changes the interval by one part in intervalStepDivisor, and at least by minIntervalStep. Only the sign of a sample
	// counts, so a stall of the leader does not lengthen the interval.
	intervalStepDivisor = 16
	minIntervalStep     = 125 * time.Microsecond
	maxQueueInterval    = 16 * time.Millisecond

	// A lowest round trip rises by one part in baselineGrowthDivisor with each larger sample, and so follows a change of the route.
	baselineGrowthDivisor = 1024
)

// queuePacer sets the minimum time between a caller's requests from the queue at the leader. Its zero value has no interval.
type queuePacer struct {
	interval                     time.Duration
	minReplyTime, minAttestation time.Duration // The lowest round trips, or 0.
}

// recordReply takes the round trip of a leader's unconfirmed reply, and that of the attestations that have preceded it.
// attestationTime is 0 if the reply came first.
func (p *queuePacer) recordReply(replyTime, attestationTime time.Duration) {
	p.minReplyTime = updateMinimum(p.minReplyTime, replyTime, baselineGrowthDivisor)
	if attestationTime == 0 {
		p.shortenInterval()
		return
	}
	p.minAttestation = updateMinimum(p.minAttestation, attestationTime, baselineGrowthDivisor)
	queueDelay := replyTime - attestationTime - max(p.minReplyTime-p.minAttestation, 0)
	if queueDelay <= toleratedQueueDelay+p.interval/intervalsPerQueueDelay {
		p.shortenInterval()
		return
	}
	p.interval = min(p.interval+p.getStep(), maxQueueInterval)
}

// shortenInterval also follows each reply that gives no sample.
func (p *queuePacer) shortenInterval() { p.interval = max(p.interval-p.getStep(), 0) }

func (p *queuePacer) getStep() time.Duration {
	return max(p.interval/intervalStepDivisor, minIntervalStep)
}

// resetBaselines follows a change of the leader, which inherits the load and so the interval.
func (p *queuePacer) resetBaselines() { p.minReplyTime, p.minAttestation = 0, 0 }

// updateMinimum returns the lowest recent sample. minimum is 0 before the first, and rises by one part in growthDivisor.
func updateMinimum(minimum, sample, growthDivisor time.Duration) time.Duration {
	return min(sample, cmp.Or(minimum+minimum/growthDivisor, sample))
}
