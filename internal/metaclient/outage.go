package metaclient

import (
	"sync"
	"time"

	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const (
	// A failover ends within failoverDuration. Failures that are further apart belong to different outages.
	failoverDuration = 2 * time.Second
	// callersPerSlowdown is the number of callers that may retry at the full rate during a longer outage.
	callersPerSlowdown = 16
	maxSlowdown        = 16
)

// outageTracker slows the retries of a large cluster's stores once meta has failed for longer than a failover takes. Their
// retries and searches would otherwise take the CPU time that a starved meta member needs.
type outageTracker struct {
	mutex                      sync.Mutex
	callerCount                int
	startTime, lastFailureTime time.Time
}

// SetCallerCount names the number of processes that retry together with this one after an outage of meta.
func (c *Client) SetCallerCount(count int) {
	c.outage.mutex.Lock()
	defer c.outage.mutex.Unlock()
	c.outage.callerCount = count
}

// recordFailure returns the factor for the delay before the next attempt.
func (o *outageTracker) recordFailure() time.Duration {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	now := time.Now()
	if now.Sub(o.lastFailureTime) > failoverDuration {
		o.startTime = now
	}
	if o.lastFailureTime = now; now.Sub(o.startTime) < failoverDuration {
		return 1
	}
	return time.Duration(min(o.callerCount/callersPerSlowdown+1, maxSlowdown))
}

// minStallTime plus four round trips without a response to a timestamp request is a stall.
const minStallTime = 100 * time.Millisecond

var errOracleStalled = kv.NewError(pb.Code_CODE_UNAVAILABLE, "the oracle does not respond")

// CheckOracle returns the reason why callers are waiting for timestamps, or nil if they get them.
func (c *Client) CheckOracle() error {
	b := &c.batcher
	b.mutex.Lock()
	defer b.mutex.Unlock()
	switch {
	case len(b.inFlight) == 0:
		return nil
	case b.lastFailure == nil && time.Since(b.inFlight[0].attempt.sendTime) > minStallTime+4*c.GetRoundTripTime():
		return errOracleStalled
	}
	return b.lastFailure
}
