package multiraft

import (
	"slices"

	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// A restarted node cannot tell a new replica from one that its disk has lost. A learner acknowledges entries, but its promotion
// suspends it if its node awaits one of the voters. Heartbeats therefore list the awaited peers, and a leader proposes no promotion
// after which the group would need such a replica for its quorum.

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

// checkPromotion returns an error if voters have a reachable quorum only with a learner that awaits one of them.
func (g *Group) checkPromotion(voters *voterSet) error {
	for index, replicaID := range voters.replicaIDs {
		if f := g.findFollower(replicaID); f != nil {
			if awaitedID, _ := f.findAwaitedVoter(voters); awaitedID != 0 && !voters.hasQuorum(voters.getReachableMask()&^(1<<index)) {
				return kv.NewError(pb.Code_CODE_UNAVAILABLE, "the change would leave group_id=%d without a live quorum, because the "+
					"restarted node_id=%d waits for the voter on node_id=%d", g.id, f.peer.nodeID, awaitedID)
			}
		}
	}
	return nil
}
