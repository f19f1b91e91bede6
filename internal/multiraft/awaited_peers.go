package multiraft

import (
	"slices"

	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// A restarted node cannot tell a new replica from one that its disk has lost. A learner acknowledges entries, but its promotion
// suspends it if its node awaits one of the voters. Heartbeats therefore list the awaited peers, and a leader proposes no promotion
// after which the group would need such a replica for its quorum. A change also suspends the restarted voters that already serve, if it
// makes them and the voters that they await a majority.

// awaitedPeers is what one incarnation of a peer has last reported.
type awaitedPeers struct {
	incarnation uint64
	nodeIDs     []kv.NodeID
}

func (p *peer) recordAwaitedPeers(incarnation uint64, nodeIDs []kv.NodeID) {
	if last := p.awaitedPeers.Load(); last == nil || last.incarnation != incarnation || !slices.Equal(last.nodeIDs, nodeIDs) {
		p.awaitedPeers.Store(&awaitedPeers{incarnation, nodeIDs})
	}
}

// findAwaitedVoter returns a node of voters that the learner f awaits, or 0. isKnown is false until the node of f has sent a heartbeat.
// A follower that is no learner awaits none, or it would acknowledge no entries.
func (f *follower) findAwaitedVoter(voters *voterSet) (nodeID kv.NodeID, isKnown bool) {
	if !slices.Contains(f.group.membership.Learners, f.replicaID) {
		return 0, true
	}
	awaited := f.peer.awaitedPeers.Load()
	if awaited == nil || awaited.incarnation != f.peer.incarnation.Load() {
		return 0, false
	}
	for _, replicaID := range voters.replicaIDs {
		if slices.Contains(awaited.nodeIDs, kv.GetNodeID(replicaID)) {
			return kv.GetNodeID(replicaID), true
		}
	}
	return 0, true
}

// getWaitingMasks returns the voters whose nodes await another of voters, and those that they await.
func (g *Group) getWaitingMasks(voters *voterSet) (waitingMask, awaitedMask uint64) {
	for index, p := range voters.peers {
		var nodeIDs []kv.NodeID
		if p == nil {
			nodeIDs = g.host.peerCheck.state.Load().awaitedNodeIDs
		} else if awaited := p.awaitedPeers.Load(); awaited != nil {
			nodeIDs = awaited.nodeIDs
		}
		for awaitedIndex, replicaID := range voters.replicaIDs {
			if slices.Contains(nodeIDs, kv.GetNodeID(replicaID)) {
				waitingMask, awaitedMask = waitingMask|1<<index, awaitedMask|1<<awaitedIndex
			}
		}
	}
	return waitingMask, awaitedMask
}

// needsSuspendedMajority reports whether voters have a reachable quorum only with waiting voters that form a majority with awaited ones.
func (g *Group) needsSuspendedMajority(voters *voterSet) bool {
	waitingMask, awaitedMask := g.getWaitingMasks(voters)
	return voters.hasAnyMajority(waitingMask|awaitedMask) && !voters.hasQuorum(voters.getReachableMask()&^waitingMask)
}

// checkPromotion returns an error if voters have a reachable quorum only with replicas that the change to them may suspend.
func (g *Group) checkPromotion(voters *voterSet) error {
	for index, replicaID := range voters.replicaIDs {
		if f := g.findFollower(replicaID); f != nil {
			if awaitedID, _ := f.findAwaitedVoter(voters); awaitedID != 0 && !voters.hasQuorum(voters.getReachableMask()&^(1<<index)) {
				return kv.NewError(pb.Code_CODE_UNAVAILABLE, "the change would leave group_id=%d without a live quorum, because the "+
					"restarted node_id=%d waits for the voter on node_id=%d", g.id, f.peer.nodeID, awaitedID)
			}
		}
	}
	if g.needsSuspendedMajority(voters) && !g.needsSuspendedMajority(g.voters) {
		return kv.NewError(pb.Code_CODE_UNAVAILABLE, "the change would leave group_id=%d without a live quorum, because restarted "+
			"voters would form a majority with a voter that they wait for", g.id)
	}
	return nil
}
