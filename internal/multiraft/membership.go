package multiraft

import (
	"fmt"
	"math"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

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
	g.dropUnappliedMemberships(func(index uint64) bool { return index <= g.appliedIndex })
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
			f.sendCommitIndex(g.appliedIndex, g.appliedTerm)
		}
		g.updateFollowers()
		g.requestTicks()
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

// applyOwnRemoval requests the removal of a follower. A leader keeps voting until another replica reports the removal, because the
// others need the old quorum until they learn that the change is committed.
func (g *Group) applyOwnRemoval(entry *raftpb.Entry, change *raftpb.ConfChangeV2) {
	if !g.isLeader() {
		g.isExcluded = true
		g.requestRemoval()
		return
	}
	for _, f := range g.leader.followers {
		f.sendCommitIndex(entry.GetIndex(), entry.GetTerm())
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
	if isJoint(g.membership) && g.canChangeMembership() && slices.Contains(g.membership.Voters, g.replicaID) && g.advanceBarrier() {
		next := g.membership.CloneVT()
		next.Learners, next.OutgoingVoters, next.NextLearners = append(next.Learners, next.NextLearners...), nil, nil
		g.proposeMembership(next)
	}
}
