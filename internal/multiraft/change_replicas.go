package multiraft

import (
	"cmp"
	"context"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// ChangeReplicas adds a voter on addNodeID and removes the replica on removeNodeID; either may be 0. The new replica
// catches up as a learner first, the voters change as recorded_voters.go describes, and the old replica leaves as a learner. The call is
// idempotent, and an interrupted one may leave a learner. To remove the leader, it transfers leadership and returns
// ErrNotLeader, so that the caller repeats the call on the new leader. During a long copy that advances, it returns
// CODE_OVERLOADED every copyReportInterval; the copy continues, and the caller repeats the call with a new timeout.
func (g *Group) ChangeReplicas(ctx context.Context, addNodeID, removeNodeID kv.NodeID) error {
	if addNodeID != 0 && addNodeID == removeNodeID {
		return kv.NewError(pb.Code_CODE_INVALID_ARGUMENT, "node_id=%d is both added and removed", addNodeID)
	}
	var learnerID kv.ReplicaID
	var requiredIndex uint64
	hasPromoted := false
	watch := copyWatch{reportTime: time.Now().Add(copyReportInterval)}
	return g.host.pollUntil(ctx, pollInterval, func() (bool, error) {
		return callOnLoop(ctx, g.loop, func() (bool, error) {
			if !g.isLeader() {
				return false, ErrNotLeader
			}
			if ctx.Err() != nil || !g.canChangeMembership() || isJoint(g.membership) {
				return false, nil
			}
			// A removal demotes the replica first. A second promotion would start a cycle that neither call ends.
			isLearner, changeIndex := slices.Contains(g.membership.Learners, kv.FindReplica(g.membership, addNodeID)), g.leader.changeIndex
			if learnerID != 0 && isRemovedFrom(g.membership, learnerID) || hasPromoted && isLearner {
				return false, kv.NewError(pb.Code_CODE_UNAVAILABLE,
					"a concurrent change removed node_id=%d from group_id=%d", addNodeID, g.id)
			}
			requiredIndex = cmp.Or(requiredIndex, g.appliedIndex)
			isDone, err := g.advanceChange(addNodeID, removeNodeID, requiredIndex)
			hasPromoted = hasPromoted || isLearner && g.leader.changeIndex != changeIndex &&
				!slices.Contains(g.membership.Learners, kv.FindReplica(g.membership, removeNodeID))
			learnerID = kv.FindReplica(g.membership, addNodeID)
			if learnerID == 0 && addNodeID != 0 && g.leader.changeIndex > g.appliedIndex {
				learnerID = kv.NewReplicaID(g.membership.NextReplicaNumber, addNodeID) // It has just been proposed.
			}
			if !isDone && err == nil {
				err = watch.checkProgress(g, learnerID)
			}
			return isDone, err
		})
	})
}

// advanceChange takes the next step of ChangeReplicas, and returns true if none is left.
func (g *Group) advanceChange(addNodeID, removeNodeID kv.NodeID, requiredIndex uint64) (bool, error) {
	addID, removeID := kv.FindReplica(g.membership, addNodeID), kv.FindReplica(g.membership, removeNodeID)
	if removeID == g.replicaID {
		if successor := g.findSuccessor(0, false); successor != nil {
			g.startTransfer(successor)
			return false, nil
		}
		if addNodeID == 0 || slices.Contains(g.membership.Voters, addID) {
			return false, kv.NewError(pb.Code_CODE_UNAVAILABLE, "no live voter of group_id=%d can replace node_id=%d",
				g.id, removeNodeID)
		}
		removeID = 0 // The added voter becomes the successor.
	}
	next := g.membership.CloneVT()
	if addNodeID != 0 && addID == 0 {
		addID = kv.NewReplicaID(next.NextReplicaNumber, addNodeID)
		next.Learners, next.NextReplicaNumber = append(next.Learners, addID), next.NextReplicaNumber+1
		return false, g.proposeIfLive(next, requiredIndex, newChange(raftpb.ConfChangeAddLearnerNode, addID))
	}
	var changes []*raftpb.ConfChangeSingle
	// Removing a learner is a step of its own, so that a joint change affects only voters.
	if slices.Contains(next.Learners, addID) && !slices.Contains(next.Learners, removeID) {
		if !g.findFollower(addID).isCaughtUp() {
			return false, nil
		}
		next.Learners, next.Voters = deleteReplica(next.Learners, addID), append(next.Voters, addID)
		changes = append(changes, newChange(raftpb.ConfChangeAddNode, addID))
	}
	// A voter is demoted first. Replicas that have not learnt of that change still need its vote, which a learner gives.
	// The later removal commits only through replicas that have learnt it.
	if slices.Contains(next.Voters, removeID) {
		if next.Voters = deleteReplica(next.Voters, removeID); len(changes) > 0 || g.needsJointChange(next) {
			next.NextLearners = []kv.ReplicaID{removeID}
		} else {
			next.Learners = append(next.Learners, removeID)
		}
		changes = append(changes, newChange(raftpb.ConfChangeAddLearnerNode, removeID))
	} else if removeID != 0 {
		next.Learners = deleteReplica(next.Learners, removeID)
		changes = append(changes, newChange(raftpb.ConfChangeRemoveNode, removeID))
	}
	if len(changes) == 0 {
		return true, nil
	}
	// A move that was planned on an older membership can find its target already added, and would only remove.
	minVoterCount := 0
	if g.host.config.GetMinVoterCount != nil {
		minVoterCount = g.host.config.GetMinVoterCount()
	}
	if voterCount := len(next.Voters); voterCount < min(len(g.membership.Voters), minVoterCount) {
		return false, kv.NewError(pb.Code_CODE_INVALID_ARGUMENT,
			"removing node_id=%d would leave group_id=%d with %d voters: expected at least %d: move the replica to a "+
				"node that has none", removeNodeID, g.id, voterCount, minVoterCount)
	}
	if len(changes) > 1 || g.needsJointChange(next) {
		next.OutgoingVoters = slices.Clone(g.membership.Voters)
	}
	return false, g.proposeIfLive(next, requiredIndex, changes...)
}

// proposeIfLive returns nil without a proposal while a quorum of next is reachable, but not proven live.
// A voter must also have synced requiredIndex, because a disk hangs for seconds before its node reports a stall.
func (g *Group) proposeIfLive(next *pb.Membership, requiredIndex uint64, changes ...*raftpb.ConfChangeSingle) error {
	if err := validateMembership(next); err != nil {
		return err
	}
	voters := g.newVoterSet(next)
	if !voters.hasReachableQuorum() {
		return kv.NewError(pb.Code_CODE_UNAVAILABLE, "the change would leave group_id=%d without a live quorum", g.id)
	}
	if err := g.checkPromotion(voters); err != nil {
		return err
	}
	if g.hasFollowerQuorum(voters, func(f *follower) bool {
		awaitedID, isKnown := f.findAwaitedVoter(voters)
		return f.isProvenLive() && f.match >= requiredIndex && isKnown && awaitedID == 0
	}) && (isJoint(next) || slices.Equal(next.Voters, g.membership.Voters) || g.advanceBarrier()) {
		g.proposeMembership(next, changes...)
	}
	g.leader.sendDeferredAppends()
	return nil
}

func newChange(kind raftpb.ConfChangeType, replicaID kv.ReplicaID) *raftpb.ConfChangeSingle {
	return &raftpb.ConfChangeSingle{Type: &kind, NodeId: &replicaID}
}

func deleteReplica(replicaIDs []kv.ReplicaID, deletedID kv.ReplicaID) []kv.ReplicaID {
	return slices.DeleteFunc(replicaIDs, func(replicaID kv.ReplicaID) bool { return replicaID == deletedID })
}
