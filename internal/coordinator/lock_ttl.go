package coordinator

import (
	"sync/atomic"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/routing"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const (
	minimumLockTTL   = 40 * time.Millisecond
	maximumLockTTL   = 3 * time.Second
	latencyTTLFactor = 4                      // Lock TTL as a multiple of the recent commit latency.
	largeLockTTL     = 500 * time.Millisecond // Added for a large transaction.
	lockTTLPerKey    = 20 * time.Microsecond
	largeKeyCount    = 1024 // A transaction is large beyond this count, or beyond the size of one request.
	maxRetryFactor   = 8
)

// latencyAverage is a moving average of the latency of small commits. A concurrent update may be lost, which only drops a sample.
type latencyAverage struct{ nanoseconds atomic.Int64 }

func (a *latencyAverage) getLatency() time.Duration { return time.Duration(a.nanoseconds.Load()) }

// recordSample bounds sample, so that one failover does not lengthen the TTL of later transactions much.
func (a *latencyAverage) recordSample(sample time.Duration) {
	average := a.getLatency()
	a.nanoseconds.Store(int64(average + (min(sample, 4*average+minimumLockTTL)-average)/16))
}

// getStoreLatency returns the average of the commits at the leader of primaryRoute. It is 0 until one of them has expired, because
// the average of all commits usually suffices. That one hides a slow link to one store of many.
func (c *Coordinator) getStoreLatency(primaryRoute *routing.Route) *latencyAverage {
	return &c.storeLatencies[int(primaryRoute.GetTarget().GetNodeID())%len(c.storeLatencies)]
}

// computeLockTTL returns a TTL that a healthy transaction rarely reaches, and that an orphaned lock soon does. primaryRoute may be nil.
func (c *Coordinator) computeLockTTL(primaryRoute *routing.Route, keyCount int, isLarge bool, attemptCount int) time.Duration {
	// A commit takes at least two requests, each as slow as a timestamp. That estimate serves until one has finished.
	latency := max(c.commitLatency.getLatency(), 2*c.meta.GetRoundTripTime())
	if primaryRoute != nil {
		latency = max(latency, c.getStoreLatency(primaryRoute).getLatency())
	}
	ttl := max(latencyTTLFactor*latency, minimumLockTTL) + time.Duration(keyCount)*lockTTLPerKey
	if isLarge {
		ttl += largeLockTTL
	}
	return min(ttl*time.Duration(min(1+max(attemptCount, 0), maxRetryFactor)), maximumLockTTL)
}

// recordCommitResult follows a small transaction that has taken duration. err is nil after a commit, and primaryRoute may be nil. Other
// writers roll a transaction back once its TTL has passed, so successes alone would never show that the TTL is too short.
func (c *Coordinator) recordCommitResult(primaryRoute *routing.Route, duration, lockTTL time.Duration, err error) {
	if err == nil {
		c.commitLatency.recordSample(duration)
	}
	if primaryRoute == nil {
		return
	}
	switch average := c.getStoreLatency(primaryRoute); {
	case err == nil && average.getLatency() > 0:
		average.recordSample(duration)
	case err != nil && duration > lockTTL && kv.HasCode(err, pb.Code_CODE_ROLLED_BACK):
		average.nanoseconds.Store(int64(max(average.getLatency(), min(duration/2, lockTTL)))) // The TTL grows at most fourfold.
	}
}
