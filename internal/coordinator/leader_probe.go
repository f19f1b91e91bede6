package coordinator

import (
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
	// maxProbeDelay is how long locked secondaries wait for the response to a probe.
	maxProbeDelay = 200 * time.Millisecond
	// maxConfirmationDelay is that limit for ConfirmLeader, whose caller holds no key yet.
	maxConfirmationDelay = 500 * time.Millisecond
)

// leaderProbe is a status request that takes no latch, writes nothing and is confirmed by a quorum.
type leaderProbe struct {
	request  pb.CheckStatusRequest
	response pb.CheckStatusResponse
	result   chan error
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
		request: pb.CheckStatusRequest{PrimaryKey: primaryKey, StartTs: startTS, ReadTs: startTS}, result: make(chan error, 1),
	}
	c.router.StartTracedRoute(ctx, route, transport.MethodCheckStatus, &p.request, &p.response, func(err error) {
		if err == nil {
			route.RecordQuorumResponse()
		}
		p.result <- err
	})
	return p
}

// isLeaderConfirmed waits for the response to p. It returns true if p is nil.
func (p *leaderProbe) isLeaderConfirmed(ctx context.Context) bool {
	if p == nil {
		return true
	}
	timer := time.NewTimer(maxProbeDelay)
	defer timer.Stop()
	select {
	case err := <-p.result:
		return err == nil
	case <-timer.C:
	case <-ctx.Done():
	}
	return false
}

// ConfirmLeader returns nil once a quorum has confirmed the leader of primaryKey. issuedTS is any recent timestamp of the oracle.
func (c *Coordinator) ConfirmLeader(ctx context.Context, primaryKey []byte, issuedTS kv.Timestamp) error {
	ctx, cancel := context.WithTimeout(ctx, maxConfirmationDelay)
	defer cancel()
	request := &pb.CheckStatusRequest{PrimaryKey: primaryKey, StartTs: issuedTS, ReadTs: issuedTS}
	return c.router.Send(ctx, &routing.Call{Method: transport.MethodCheckStatus, Request: request, Response: new(pb.CheckStatusResponse), Key: primaryKey})
}

// isRecentlyConfirmed reports whether the stores of route have had a quorum within the lock TTL, which is a few commit latencies.
func (c *Coordinator) isRecentlyConfirmed(route *routing.Route) bool {
	return route.HasRecentQuorum(c.computeLockTTL(nil, 0, false, 0))
}

// commitProgress tracks the one-phase commits that are in flight to one range.
type commitProgress struct {
	pendingCount atomic.Int32
	updateTime   atomic.Int64 // In Unix nanoseconds: the last response, or the first request after an idle period.
	blindWrites  blindWriteHistory
}

func (p *commitProgress) isResponsive(lockTTL time.Duration) bool {
	return p.pendingCount.Load() == 0 || time.Duration(time.Now().UnixNano()-p.updateTime.Load()) < lockTTL
}

func (c *Coordinator) getCommitProgress(route *routing.Route) *commitProgress {
	return &c.commitProgress[route.Range.RangeId%kv.RangeID(len(c.commitProgress))]
}
