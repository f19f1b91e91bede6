package coordinator

import (
	"bytes"
	"context"
	"sync/atomic"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/routing"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// A one-phase commit that is sent to a range without a working leader has an unknown outcome, so its secondaries stay locked until
// that range recovers. Two mechanisms keep such commits rare. A coordinator has a quorum confirm the leader while it prewrites the
// secondaries. One that is busy with that range's stores has commits in flight at any failure, with two phases too, and only stops sending further ones.

const (
	// minBusyCommitCount is the number of one-phase attempts in progress from which a coordinator probes no range whose stores have just responded.
	minBusyCommitCount = 8
	// maxProbeDelay is how long locked secondaries wait for the response to a probe, beyond its expected duration.
	maxProbeDelay = 200 * time.Millisecond
	// maxConfirmationDelay is that limit for ConfirmLeader, whose caller holds no key yet.
	maxConfirmationDelay = 500 * time.Millisecond
	// probeDurationFactor is the slack in the expected duration of a probe.
	probeDurationFactor = 2
)

// leaderProbe is a status request that takes no latch, writes nothing and is confirmed by a quorum.
type leaderProbe struct {
	request  pb.CheckStatusRequest
	response pb.CheckStatusResponse
	timeout  time.Duration
	err      error // It is set before done is closed.
	done     chan struct{}
}

// startLeaderProbe returns nil if the coordinator is busy with the stores of route. The caller has counted its attempt in c.onePhaseCount.
func (c *Coordinator) startLeaderProbe(ctx context.Context, route *routing.Route, primaryKey []byte, startTS kv.Timestamp) *leaderProbe {
	if c.onePhaseCount.Load() >= minBusyCommitCount && c.isRecentlyConfirmed(route) {
		return nil
	}
	return c.sendLeaderProbe(ctx, route, primaryKey, startTS)
}

func (c *Coordinator) sendLeaderProbe(ctx context.Context, route *routing.Route, primaryKey []byte, startTS kv.Timestamp) *leaderProbe {
	p := &leaderProbe{
		request: pb.CheckStatusRequest{PrimaryKey: primaryKey, StartTs: startTS, ReadTs: startTS}, done: make(chan struct{}),
		timeout: maxProbeDelay + c.getExpectedProbeDuration(route),
	}
	startTime := time.Now()
	c.router.StartTracedRoute(ctx, route, transport.MethodCheckStatus, &p.request, &p.response, func(err error) {
		if err == nil {
			c.recordConfirmation(route, startTime)
		}
		p.err = err
		close(p.done)
	})
	return p
}

// recordConfirmation follows the success of a probe of route that was sent at startTime.
func (c *Coordinator) recordConfirmation(route *routing.Route, startTime time.Time) {
	route.RecordQuorumResponse()
	progress := c.getCommitProgress(route)
	progress.probeDuration.Store(int64(time.Since(startTime)))
	progress.updateTime.Store(time.Now().UnixNano())
}

// ProbeUnresponsiveRange starts a probe if one-phase commits to the range of key are overdue, unless one is in flight. They may only be
// waiting for a busy key. No further commit is sent meanwhile, so nothing else would show that the other keys are served.
func (c *Coordinator) ProbeUnresponsiveRange(key []byte) {
	route := c.router.GetCachedRoute(key)
	if route == nil || route.HasFailed() {
		return
	}
	progress, startTime := c.getCommitProgress(route), time.Now()
	if progress.isResponsive(c.computeLockTTL(route, 0, false, 0)) || progress.isProbing.Swap(true) {
		return
	}
	request := &pb.CheckStatusRequest{PrimaryKey: bytes.Clone(key), StartTs: unusedStartTS}
	c.router.StartRoute(route, transport.MethodCheckStatus, request, new(pb.CheckStatusResponse), func(err error) {
		if err == nil {
			c.recordConfirmation(route, startTime)
		}
		progress.isProbing.Store(false)
	})
}

// getExpectedProbeDuration follows the last probe of route, even one that its caller has given up, and the load of the cluster. With a
// constant timeout, no attempt would pass a slow link, and a backlog would lock and roll back its secondaries repeatedly.
func (c *Coordinator) getExpectedProbeDuration(route *routing.Route) time.Duration {
	return probeDurationFactor * max(time.Duration(c.getCommitProgress(route).probeDuration.Load()), c.commitLatency.getLatency())
}

// isLeaderConfirmed waits for the response to p. It returns true if p is nil.
func (p *leaderProbe) isLeaderConfirmed(ctx context.Context) bool {
	if p == nil {
		return true
	}
	timer := time.NewTimer(p.timeout)
	defer timer.Stop()
	select {
	case <-p.done:
		return p.err == nil
	case <-timer.C:
	case <-ctx.Done():
	}
	return false
}

// waitForEnd returns once p has a result or ctx has ended. The next attempt then has a timeout that covers such a probe.
func (p *leaderProbe) waitForEnd(ctx context.Context) {
	select {
	case <-p.done:
	case <-ctx.Done():
	}
}

// ConfirmLeader returns nil once a quorum has confirmed the leader of primaryKey. issuedTS is any recent timestamp of the oracle.
func (c *Coordinator) ConfirmLeader(ctx context.Context, primaryKey []byte, issuedTS kv.Timestamp) error {
	route, err := c.router.LocateKey(ctx, primaryKey)
	if err != nil {
		return err
	}
	callContext, cancel := context.WithTimeout(ctx, maxConfirmationDelay+c.getExpectedProbeDuration(route))
	defer cancel()
	request := &pb.CheckStatusRequest{PrimaryKey: primaryKey, StartTs: issuedTS, ReadTs: issuedTS}
	err = c.router.CallKey(callContext, primaryKey, transport.MethodCheckStatus, request, new(pb.CheckStatusResponse))
	if err == nil {
		c.getCommitProgress(route).updateTime.Store(time.Now().UnixNano())
	} else if callContext.Err() != nil {
		c.sendLeaderProbe(ctx, route, bytes.Clone(primaryKey), issuedTS) // It measures a leader that is only slow.
	}
	return err
}

// isRecentlyConfirmed reports whether the stores of route have had a quorum within the lock TTL, which is a few commit latencies.
func (c *Coordinator) isRecentlyConfirmed(route *routing.Route) bool {
	return route.HasRecentQuorum(c.computeLockTTL(nil, 0, false, 0))
}

// commitProgress tracks the one-phase commits that are in flight to one range.
type commitProgress struct {
	pendingCount atomic.Int32
	updateTime   atomic.Int64 // In Unix nanoseconds: the last response to one or to a probe, or the first request after an idle period.
	blindWrites  blindWriteHistory

	probeDuration atomic.Int64 // In nanoseconds, of the last probe that has succeeded.
	isProbing     atomic.Bool  // See ProbeUnresponsiveRange.
}

func (p *commitProgress) isResponsive(lockTTL time.Duration) bool {
	return p.pendingCount.Load() == 0 || time.Duration(time.Now().UnixNano()-p.updateTime.Load()) < lockTTL
}

func (c *Coordinator) getCommitProgress(route *routing.Route) *commitProgress {
	progress, isFound := c.commitProgress.Load(route.Range.RangeId)
	if !isFound {
		progress, _ = c.commitProgress.LoadOrStore(route.Range.RangeId, &commitProgress{})
	}
	return progress.(*commitProgress)
}
