package multiraft

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/retry"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// A restarted node cannot tell from its own disk whether it has lost its last syncs. It therefore compares its log
// with that of each required peer, which is any peer that may share such a sync. No timeout ends the comparison.
//
// Invariant: a replica counts toward no quorum while it could form one with voters that have not answered, one of them
// required. After an answer, the vote floors protect the entries that only the peer holds.

const (
	positionQueryTimeout     = time.Second
	maxPositionQueryInterval = 200 * time.Millisecond
)

// peerCheck is the comparison that follows a restart.
type peerCheck struct {
	mutex   sync.Mutex                 // Serializes the writers of state.
	state   atomic.Pointer[checkState] // Never nil.
	failure atomic.Pointer[error]      // An answer proved that the disk is stale.
}

// checkState is immutable.
type checkState struct {
	peers              map[kv.NodeID]peerResult
	membershipVersions map[uint64]uint64    // Of each group at the start.
	reportedVoters     map[uint64]*voterSet // The newest that the answers have named for each group.
	hasUnansweredPeer  bool                 // A required peer has not answered.
	pendingNodeIDs     []kv.NodeID          // Required peers that have not answered, and peers with binding floors. Ascending.
}

// peerResult is what the node has learnt from one peer. Its maps have group ids as keys.
type peerResult struct {
	isRequired    bool
	isSkipped     bool                      // The comparison has ended early, because the peer is lost or dispensable.
	hasFencedEnds bool                      // The peer's fence supplied floors, which bind without its answer.
	position      *pb.LogPosition           // Of the peer's own log.
	ends          map[uint64]*pb.RaftLogEnd // Of the last answer. Nil before the first.
	floors        map[uint64]*pb.RaftLogEnd // The ends of the first answer that the local log has not reached.
}

func (r peerResult) hasBindingFloors() bool {
	return (r.isRequired || r.hasFencedEnds) && len(r.floors) > 0
}

// updateState publishes a copy of the state that modify has changed.
func (c *peerCheck) updateState(modify func(*checkState)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	previous := c.state.Load()
	next := &checkState{
		peers: map[kv.NodeID]peerResult{}, membershipVersions: previous.membershipVersions, reportedVoters: previous.reportedVoters,
	}
	maps.Copy(next.peers, previous.peers)
	modify(next)
	for nodeID, result := range next.peers {
		if isUnanswered := result.isRequired && result.ends == nil; isUnanswered || result.hasBindingFloors() {
			next.hasUnansweredPeer = next.hasUnansweredPeer || isUnanswered
			next.pendingNodeIDs = append(next.pendingNodeIDs, nodeID)
		}
	}
	slices.Sort(next.pendingNodeIDs)
	c.state.Store(next)
}

// startPeerCheck queries peers in the background, and waits up to absentPeerTimeout for the required
// ones, so that a node with a stale disk usually never starts.
func (h *Host) startPeerCheck(
	ctx context.Context, peers map[kv.NodeID]peerResult, membershipVersions map[uint64]uint64,
) error {
	h.peerCheck.updateState(func(state *checkState) {
		state.membershipVersions = membershipVersions
		maps.Copy(state.peers, peers)
	})
	for nodeID := range peers {
		h.startGoroutine(h.getPeer(nodeID).compareLogs)
	}
	deadline := time.Now().Add(absentPeerTimeout)
	err := h.pollUntil(ctx, time.Millisecond, func() (bool, error) {
		return !h.peerCheck.state.Load().hasUnansweredPeer || !time.Now().Before(deadline), nil
	})
	if failure := h.peerCheck.failure.Load(); failure != nil {
		return *failure
	}
	return err
}

// compareLogs queries the peer until the local log has reached its floors, or its answer is no longer needed. It
// continues while a replica is suspended, since a later answer may name the voters that end the doubt.
func (p *peer) compareLogs() {
	h, check := p.host, &p.host.peerCheck
	result := check.state.Load().peers[p.nodeID]
	backoff := retry.Backoff{Initial: positionQueryInterval, Maximum: maxPositionQueryInterval}
	for result.isRequired || result.hasFencedEnds || check.state.Load().hasUnansweredPeer {
		// A node that cannot finish its recovery still answers, and may be declared lost.
		if response := p.queryPosition(); response != nil && (!response.IsRecovering || !h.isPeerLost(p.nodeID)) {
			if err := h.CheckPosition(response.Position); err != nil {
				check.failure.Store(&err)
				h.stopWithError(err)
				return
			}
			result.applyAnswer(response)
		} else if h.isPeerLost(p.nodeID) {
			h.logger.Warn("continuing without the log of an absent peer", "peer_id", p.nodeID)
			result.isRequired, result.isSkipped, result.floors = false, true, nil
			check.updateState(func(state *checkState) { state.peers[p.nodeID] = result })
			return
		}
		result.floors = h.listUnreachedEnds(result.floors)
		voters := h.listReportedVoters(result.ends)
		check.updateState(func(state *checkState) {
			state.peers[p.nodeID] = result
			state.mergeReportedVoters(voters)
		})
		isAnswered := result.ends != nil || !check.state.Load().hasUnansweredPeer
		if isAnswered && len(result.floors) == 0 && !h.needsNewerAnswers() || backoff.Wait(h.ctx) != nil {
			return
		}
	}
}

// queryPosition asks the peer for its record of this node and its log ends. It returns nil if the call fails.
// groupIDs, if any, replace the shared groups.
func (p *peer) queryPosition(groupIDs ...uint64) *pb.RaftPositionResponse {
	h, response := p.host, &pb.RaftPositionResponse{}
	request := &pb.RaftPositionRequest{FromNodeId: h.config.NodeID, ToNodeId: p.nodeID, FromAddress: h.config.Address, GroupIds: groupIDs}
	if p.callPosition(request, response) == nil {
		return response
	}
	p.resolveAddress()
	// One broken link must not stop the groups that both nodes share with a third.
	relays := slices.DeleteFunc(h.listPeers(), func(other *peer) bool { return other == p || !other.isAnswering() })
	if request.IsForRelay = true; len(relays) == 0 || relays[rand.IntN(len(relays))].callPosition(request, response) != nil {
		return nil
	}
	return response
}

// isAnswering reports whether the peer sends heartbeats, even if it is fenced.
func (p *peer) isAnswering() bool { return p.isMonitored() && p.silentTicks.Load() < suspectTicks }

func (p *peer) callPosition(request *pb.RaftPositionRequest, response *pb.RaftPositionResponse) error {
	route := p.getRoute()
	if route == nil {
		return kv.NewError(pb.Code_CODE_UNAVAILABLE, "node_id=%d has no known address", p.nodeID)
	}
	return route.connection.Call(p.host.ctx, methodGetPosition, request, response, positionQueryTimeout)
}

// relayPosition passes request on to its node, if that answers this one.
func (h *Host) relayPosition(request *pb.RaftPositionRequest, reply *pb.RaftPositionResponse) error {
	target := h.getPeer(request.ToNodeId)
	if !target.isAnswering() {
		return kv.NewError(pb.Code_CODE_UNAVAILABLE, "node_id=%d does not hear node_id=%d", h.config.NodeID, request.ToNodeId)
	}
	request.IsForRelay = false
	return target.callPosition(request, reply)
}

// applyAnswer never raises a floor: later entries were not acknowledged before the restart. It lowers one if a leader
// has replaced the peer's entries, and drops one whose holder cannot be elected.
func (r *peerResult) applyAnswer(response *pb.RaftPositionResponse) {
	ends, previousFloors := indexLogEnds(response.LogEnds), r.floors
	if r.ends == nil {
		previousFloors = ends
	}
	r.position, r.ends, r.floors = response.ReceiverPosition, ends, map[uint64]*pb.RaftLogEnd{}
	for groupID, floor := range previousFloors {
		if end := ends[groupID]; end != nil && isLogEndAfter(end, floor.Term, floor.Index) {
			r.floors[groupID] = floor
		} else if end != nil {
			r.floors[groupID] = end
		}
	}
}

func (h *Host) isPeerLost(nodeID kv.NodeID) bool {
	if h.fencer != nil {
		return h.fencer.isPeerLost(nodeID)
	}
	return h.config.IsPeerDispensable != nil && h.config.IsPeerDispensable(nodeID)
}

// isSuspended reports whether the replica, whose voters are given, must count toward no quorum. Any goroutine may call
// it.
func (g *Group) isSuspended(voters *voterSet) bool {
	state := g.host.peerCheck.state.Load()
	if !state.hasUnansweredPeer {
		return false
	}
	if voters.isUnknown() { // The replay of a split may be about to supply them.
		return !g.host.isRecovered.Load()
	}
	// The replica cannot learn a newer membership from a leader while it is suspended. Its floors cover the older ones.
	if reported := state.reportedVoters[g.id]; reported != nil && reported.version > voters.version && reported.selfMask != 0 {
		return g.hasUnknownMajority(state, voters) && g.hasUnknownMajority(state, reported)
	}
	return g.hasUnknownMajority(state, voters)
}

// hasUnknownMajority reports whether the replica may have formed a majority of voters whose logs it does not know.
func (g *Group) hasUnknownMajority(state *checkState, voters *voterSet) bool {
	isUnconfirmed := voters.version <= state.membershipVersions[g.id] || voters == state.reportedVoters[g.id]
	unknownMask, isInDoubt := voters.selfMask, false
	for i, p := range voters.peers {
		if p == nil {
			continue
		}
		result, isQueried := state.peers[p.nodeID]
		switch {
		case !isQueried: // The peer is newer than the restart, or is lost.
		case result.ends == nil:
			unknownMask, isInDoubt = unknownMask|1<<i, isInDoubt || result.isRequired
		case result.ends[g.id] == nil && isUnconfirmed:
			// The disk may have lost the change that replaced this voter with the unanswered peer.
			unknownMask, isInDoubt = unknownMask|1<<i, true
		}
	}
	return isInDoubt && voters.selfMask != 0 && voters.hasAnyMajority(unknownMask)
}

// hasAnyMajority reports whether mask holds a majority of the incoming or of the outgoing voters.
func (s *voterSet) hasAnyMajority(mask uint64) bool {
	return kv.Quorum{IncomingMask: s.quorum.IncomingMask}.IsReached(mask) ||
		s.quorum.OutgoingMask != 0 && kv.Quorum{IncomingMask: s.quorum.OutgoingMask}.IsReached(mask)
}

// ListAwaitedPeers returns the required peers that have not answered, if a replica is suspended because of them.
func (h *Host) ListAwaitedPeers() []kv.NodeID {
	state := h.peerCheck.state.Load()
	if !state.hasUnansweredPeer {
		return nil
	}
	h.groupMutex.RLock()
	defer h.groupMutex.RUnlock()
	for _, g := range h.groups {
		if g.isSuspended(g.view.Load().voters) {
			return slices.DeleteFunc(slices.Clone(state.pendingNodeIDs),
				func(nodeID kv.NodeID) bool { return state.peers[nodeID].ends != nil })
		}
	}
	return nil
}

// ListPendingPeers returns the required peers with which the comparison is unfinished. The caller must not modify them.
func (h *Host) ListPendingPeers() []kv.NodeID { return h.peerCheck.state.Load().pendingNodeIDs }
