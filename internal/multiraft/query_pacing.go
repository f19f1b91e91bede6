package multiraft

import (
	"slices"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/syncutil"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// A restarted store compares its log with every other store, because an old disk does not list the peers that it got later. In a
// large cluster most of them are unrelated: neither the disk nor a heartbeat shows a shared group. Work for those peers slows down in
// proportion to the cluster's size, so that its rate on each store is constant. That only delays a response or a record, as a slow
// link does, so no rule of peer_check.go or fence.go depends on it.

const (
	peersPerSlowdown = 16   // The number of peers that a node serves at the full rate.
	endsPerSlowdown  = 2000 // The number of log ends in a response that a node requests at the full rate.
	maxSlowdown      = 25
	// slowQueryInterval bounds the rate of the queries of unrelated peers, each of which needs a connection.
	slowQueryInterval = 40 * time.Millisecond
	// A late timer or a late response delays the next query by latenessFactor times as much, up to maxLatenessDelay.
	latenessFactor   = 10
	maxLatenessDelay = 2 * time.Second

	// releaseTicks is the period for which the connection to an unmonitored peer stays open without use, at least.
	releaseTicks = 50
)

// getSlowdown returns the factor by which an interval grows for count items, of which unit need none.
func getSlowdown(count, unit int) time.Duration {
	return time.Duration(min(max((count+unit-1)/unit, 1), maxSlowdown))
}

// getRoutineDelay returns the time over which a node with peerCount peers spreads its work for the unrelated ones.
func getRoutineDelay(peerCount int) time.Duration {
	return (getSlowdown(peerCount, peersPerSlowdown) - 1) * maxPositionQueryInterval
}

// markStartupPeers sets isStartupPeer on each other node of startupGroups.
func (h *Host) markStartupPeers(startupGroups map[uint64]startupGroup) {
	for _, group := range startupGroups {
		for _, member := range kv.ListReplicas(group.membership) {
			if nodeID := kv.GetNodeID(member); nodeID != h.config.NodeID {
				h.getPeer(nodeID).isStartupPeer.Store(true)
			}
		}
	}
}

// isQueriedSlowly reports whether p is an unrelated peer in a large cluster.
func (p *peer) isQueriedSlowly() bool {
	return len(p.host.peerCheck.state.Load().peers) > peersPerSlowdown && !p.isStartupPeer.Load() && !p.isMonitored()
}

// selectQuerySlowdown returns the factor for the delay after the query that has led to result, and sets hasSlowWait.
func (p *peer) selectQuerySlowdown(result peerResult) time.Duration {
	slowdown := getSlowdown(len(result.ends), endsPerSlowdown)
	if p.isQueriedSlowly() {
		p.hasSlowWait.Store(true)
		return max(slowdown, getSlowdown(len(p.host.peerCheck.state.Load().peers), peersPerSlowdown))
	}
	return slowdown
}

// waitForQuerySlot delays a query of an unrelated peer until the host has started, and then admits one such query in each
// slowQueryInterval. It returns false if the host has stopped.
func (p *peer) waitForQuerySlot() bool {
	h := p.host
	for p.isQueriedSlowly() {
		p.resolveAddress() // One look-up then serves all peers.
		p.hasSlowWait.Store(true)
		select {
		case h.peerCheck.slowQuerySlot <- struct{}{}:
			defer func() { <-h.peerCheck.slowQuerySlot }()
			for p.waitForSlowQueryInterval() {
				if h.isStarted.Load() || !p.isQueriedSlowly() {
					return true
				}
			}
			return false
		case <-p.queryWakeup:
		case <-h.ctx.Done():
			return false
		}
	}
	return true
}

// waitForSlowQueryInterval waits longer if its timer fires late, because the CPUs are then saturated, and meta or the related peers
// may need them. It returns false if the host has stopped.
func (p *peer) waitForSlowQueryInterval() bool {
	dueTime := time.Now().Add(slowQueryInterval)
	return p.waitForQueryTimer(time.After(slowQueryInterval)) &&
		p.waitForQueryTimer(time.After(min(latenessFactor*time.Since(dueTime), maxLatenessDelay)))
}

// waitForQueryTimer waits for timer, which may be nil, or for queryWakeup. It returns false if the host has stopped.
func (p *peer) waitForQueryTimer(timer <-chan time.Time) bool {
	select {
	case <-timer:
	case <-p.queryWakeup:
	case <-p.host.ctx.Done():
		return false
	}
	return true
}

// releaseConnection closes the connection to p, or stops dialing it, until the next frame or call.
func (p *peer) releaseConnection() {
	if route := p.route.Load(); route != nil {
		route.connection.ReleaseConnection()
	}
}

// trackUsage runs on each tick. It releases the connection to an unmonitored peer, since every restart would otherwise leave one to
// every store. It ends the slow wait for a peer that has become monitored, whose response a replica may now need.
func (p *peer) trackUsage() {
	if !p.isMonitored() {
		if p.unusedTicks.Add(1)%releaseTicks == 0 {
			p.releaseConnection()
		}
		return
	}
	p.unusedTicks.Store(0)
	if p.hasSlowWait.CompareAndSwap(true, false) {
		syncutil.SendSignal(p.queryWakeup)
	}
}

// hasOnlyRoutineChanges reports whether record differs from the saved one only by unmonitored peers that are no longer pending. A
// record that lists too many pending peers only makes the next start wait for more responses.
func (f *fencer) hasOnlyRoutineChanges(record *pb.FenceRecord) bool {
	if f.saved == nil || !slices.EqualFunc(record.Fences, f.saved.Fences, (*pb.PeerFence).EqualVT) ||
		!slices.Equal(record.LostRequiredNodeIds, f.saved.LostRequiredNodeIds) {
		return false
	}
	isFinished := func(nodeID kv.NodeID) bool {
		_, isPending := slices.BinarySearch(record.PendingNodeIds, nodeID)
		return !isPending && !f.host.getPeer(nodeID).isMonitored()
	}
	return slices.Equal(record.PendingNodeIds, slices.DeleteFunc(slices.Clone(f.saved.PendingNodeIds), isFinished)) &&
		slices.Equal(record.FloorNodeIds, slices.DeleteFunc(slices.Clone(f.saved.FloorNodeIds), isFinished))
}
