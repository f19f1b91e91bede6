package multiraft

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const maxReplicaCount = 64 // The width of a voter mask.

// voterSet is an immutable index of a membership's voters. Bit i of a mask stands for replicaIDs[i].
type voterSet struct {
	replicaIDs []kv.ReplicaID
	peers      []*peer // Nil for the local replica.
	quorum     kv.Quorum
	selfMask   uint64
}

func (g *Group) newVoterSet(membership *pb.Membership) *voterSet {
	set := &voterSet{}
	for _, replicaID := range kv.ListReplicas(membership) {
		if slices.Contains(membership.Learners, replicaID) {
			continue
		}
		bit := uint64(1) << len(set.replicaIDs)
		if slices.Contains(membership.Voters, replicaID) {
			set.quorum.IncomingMask |= bit
		}
		if slices.Contains(membership.OutgoingVoters, replicaID) {
			set.quorum.OutgoingMask |= bit
		}
		var p *peer
		if replicaID == g.replicaID {
			set.selfMask = bit
		} else {
			p = g.host.getPeer(kv.GetNodeID(replicaID))
		}
		set.replicaIDs, set.peers = append(set.replicaIDs, replicaID), append(set.peers, p)
	}
	return set
}

func (s *voterSet) hasQuorum(mask uint64) bool { return s.quorum.IsReached(mask) }

func (s *voterSet) hasReachableQuorum() bool {
	var mask uint64
	for i, p := range s.peers {
		if p == nil || p.isReachable() {
			mask |= 1 << i
		}
	}
	return s.hasQuorum(mask)
}

func isJoint(membership *pb.Membership) bool { return len(membership.GetOutgoingVoters()) > 0 }

// isRemovedFrom reports whether replicaID joined the group before membership took effect and is no longer in it.
func isRemovedFrom(membership *pb.Membership, replicaID kv.ReplicaID) bool {
	return uint32(replicaID>>32) < membership.GetNextReplicaNumber() &&
		!slices.Contains(kv.ListReplicas(membership), replicaID)
}

func validateMembership(membership *pb.Membership) error {
	members := kv.ListReplicas(membership)
	voterCount := len(kv.ListReplicas(&pb.Membership{
		Voters: membership.GetVoters(), OutgoingVoters: membership.GetOutgoingVoters(),
	}))
	isValid := len(membership.GetVoters()) > 0 && len(members) <= maxReplicaCount &&
		voterCount+len(membership.Learners) == len(members)
	for _, demoted := range membership.NextLearners {
		isValid = isValid && slices.Contains(membership.OutgoingVoters, demoted) &&
			!slices.Contains(membership.Voters, demoted)
	}
	for _, set := range [][]kv.ReplicaID{membership.GetVoters(), membership.GetOutgoingVoters()} {
		isValid = isValid && len(kv.ListReplicas(&pb.Membership{Voters: set})) == len(set)
	}
	for _, member := range members {
		nodeID, number := kv.GetNodeID(member), member>>32
		isValid = isValid && nodeID != 0 && number != 0 && number != math.MaxUint32 &&
			kv.FindReplica(membership, nodeID) == member
	}
	if !isValid {
		return kv.NewError(pb.Code_CODE_INVALID_ARGUMENT,
			"membership={%v}: expected a voter, at most %d replicas and one replica for each node",
			membership, maxReplicaCount)
	}
	return nil
}

// setMembership also subscribes to the heartbeats of the members' nodes.
func (g *Group) setMembership(membership *pb.Membership) {
	members := kv.ListReplicas(membership)
	g.countPeerGroups(members, 1)
	g.countPeerGroups(g.members, -1)
	g.membership, g.members, g.voters = membership, members, g.newVoterSet(membership)
}

func (g *Group) countPeerGroups(members []kv.ReplicaID, delta int32) {
	for _, member := range members {
		if member != g.replicaID {
			g.host.getPeer(kv.GetNodeID(member)).groupCount.Add(delta)
		}
	}
}

// decodeMembershipChange returns the Raft change of an entry, and the membership that results from it.
func decodeMembershipChange(data []byte) (*raftpb.ConfChangeV2, *pb.Membership, error) {
	change, membership := &raftpb.ConfChangeV2{}, &pb.Membership{}
	if err := proto.Unmarshal(data, change); err != nil {
		return nil, nil, fmt.Errorf("decode membership change: %w", err)
	}
	if err := membership.UnmarshalVT(change.Context); err != nil {
		return nil, nil, fmt.Errorf("decode membership: %w", err)
	}
	return change, membership, validateMembership(membership)
}

// applyMembershipChange returns false if the replica must not apply further entries.
func (g *Group) applyMembershipChange(entry *raftpb.Entry) bool {
	change, membership, err := decodeMembershipChange(entry.Data)
	if !g.checkError(err) {
		return false
	}
	if isRemovedFrom(membership, g.replicaID) {
		g.applyOwnRemoval(entry, change)
		return false
	}
	if !g.checkError(g.stateMachine.ApplyMembership(entry.GetIndex(), entry.GetTerm(), membership)) {
		return false
	}
	g.appliedIndex, g.appliedTerm = entry.GetIndex(), entry.GetTerm()
	g.raft.ApplyConfChange(change)
	g.setMembership(membership)
	if g.isLeader() {
		for _, f := range g.leader.followers {
			g.loop.sendMessage(new(g.newCommitNotice(f)))
		}
		g.updateFollowers()
		g.wake()
		if g.voters.selfMask == 0 { // Raft has stepped down. Followers that applied the demotion earlier cannot tell.
			g.handleReady()
			g.announceStepDown()
		}
	} else if g.leaderID != 0 && (isRemovedFrom(membership, g.leaderID) ||
		slices.Contains(membership.Learners, g.leaderID)) {
		g.forgetLeader()
	}
	g.publishView()
	return true
}

// applyOwnRemoval destroys a follower. A leader keeps voting until another replica reports the removal, because the
// others need the old quorum until they learn that the change is committed.
func (g *Group) applyOwnRemoval(entry *raftpb.Entry, change *raftpb.ConfChangeV2) {
	if !g.isLeader() {
		g.removeReplica()
		return
	}
	for _, f := range g.leader.followers {
		notice := g.newMessage(msgCommitNotice, f.replicaID)
		notice.index, notice.logTerm, notice.commit = entry.GetIndex(), entry.GetTerm(), entry.GetIndex()
		g.loop.sendMessage(&notice)
	}
	g.isExcluded = true
	g.raft.ApplyConfChange(change)
	g.handleReady()
	g.announceStepDown()
}

func (g *Group) canChangeMembership() bool {
	return g.isServing() && g.leader.changeIndex <= g.appliedIndex && g.leader.transferTarget == nil
}

// proposeMembership proposes that changes turn the applied membership into next.
func (g *Group) proposeMembership(next *pb.Membership, changes ...*raftpb.ConfChangeSingle) {
	next.Version++
	change := &raftpb.ConfChangeV2{Changes: changes}
	if isJoint(next) {
		change.Transition = raftpb.ConfChangeTransitionJointExplicit.Enum()
	}
	change.Context, _ = next.MarshalVT()
	data, err := proto.Marshal(change)
	if g.checkError(err) && g.proposeEntry(raftpb.EntryConfChangeV2, data) {
		g.leader.changeIndex = g.lastIndex
		g.markDirty()
	}
}

// leaveJointMembership completes a joint change, whichever leader began it. An outgoing voter yields instead.
func (g *Group) leaveJointMembership() {
	if isJoint(g.membership) && g.canChangeMembership() && slices.Contains(g.membership.Voters, g.replicaID) {
		next := g.membership.CloneVT()
		next.Learners, next.OutgoingVoters, next.NextLearners = append(next.Learners, next.NextLearners...), nil, nil
		g.proposeMembership(next)
	}
}

// ChangeReplicas adds a voter on addNodeID and removes the replica on removeNodeID; either may be 0. The new replica
// catches up as a learner first, a swap uses joint consensus, and the old replica leaves as a learner. The call is
// idempotent, and an interrupted one may leave a learner. To remove the leader, it transfers leadership and returns
// ErrNotLeader, so that the caller repeats the call on the new leader. During a long copy that advances, it returns
// CODE_OVERLOADED every copyReportInterval; the copy continues, and the caller repeats the call with a new timeout.
func (g *Group) ChangeReplicas(ctx context.Context, addNodeID, removeNodeID kv.NodeID) error {
	if addNodeID != 0 && addNodeID == removeNodeID {
		return kv.NewError(pb.Code_CODE_INVALID_ARGUMENT, "node_id=%d is both added and removed", addNodeID)
	}
	var learnerID kv.ReplicaID
	watch := copyWatch{reportTime: time.Now().Add(copyReportInterval)}
	return g.host.pollUntil(ctx, pollInterval, func() (bool, error) {
		return callOnLoop(ctx, g.loop, func() (bool, error) {
			if !g.isLeader() {
				return false, ErrNotLeader
			}
			if ctx.Err() != nil || !g.canChangeMembership() || isJoint(g.membership) {
				return false, nil
			}
			if learnerID != 0 && isRemovedFrom(g.membership, learnerID) {
				return false, kv.NewError(pb.Code_CODE_UNAVAILABLE,
					"a concurrent change removed node_id=%d from group_id=%d", addNodeID, g.id)
			}
			isDone, err := g.advanceChange(addNodeID, removeNodeID)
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
func (g *Group) advanceChange(addNodeID, removeNodeID kv.NodeID) (bool, error) {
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
		return false, g.proposeIfLive(next, newChange(raftpb.ConfChangeAddLearnerNode, addID))
	}
	var changes []*raftpb.ConfChangeSingle
	// Removing a learner is a step of its own, so that a joint change always swaps two voters.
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
		if next.Voters = deleteReplica(next.Voters, removeID); len(changes) > 0 {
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
	if voterCount := len(next.Voters); voterCount < min(len(g.membership.Voters), g.host.config.MinVoterCount) {
		return false, kv.NewError(pb.Code_CODE_INVALID_ARGUMENT,
			"removing node_id=%d would leave group_id=%d with %d voters: expected at least %d: move the replica to a "+
				"node that has none", removeNodeID, g.id, voterCount, g.host.config.MinVoterCount)
	}
	if len(changes) > 1 {
		next.OutgoingVoters = slices.Clone(g.membership.Voters)
	}
	return false, g.proposeIfLive(next, changes...)
}

func (g *Group) proposeIfLive(next *pb.Membership, changes ...*raftpb.ConfChangeSingle) error {
	if err := validateMembership(next); err != nil {
		return err
	}
	if !g.newVoterSet(next).hasReachableQuorum() {
		return kv.NewError(pb.Code_CODE_UNAVAILABLE, "the change would leave group_id=%d without a live quorum", g.id)
	}
	g.proposeMembership(next, changes...)
	return nil
}

func newChange(kind raftpb.ConfChangeType, replicaID kv.ReplicaID) *raftpb.ConfChangeSingle {
	return &raftpb.ConfChangeSingle{Type: &kind, NodeId: &replicaID}
}

func deleteReplica(replicaIDs []kv.ReplicaID, deletedID kv.ReplicaID) []kv.ReplicaID {
	return slices.DeleteFunc(replicaIDs, func(replicaID kv.ReplicaID) bool { return replicaID == deletedID })
}
