package multiraft

import (
	"math/bits"
	"slices"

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
	membership *pb.Membership
	version    uint64    // Of the membership, plus 1. It is 0 for an uninitialized replica.
	assumed    *voterSet // The result of getRestartVoters if that differs, and otherwise nil.
}

// listAssumedVoters returns the voters after the promotion of the first learner if that makes membership, which may be nil, large, and
// otherwise nil. Such a promotion raises the number of disks that may be old to two, and those may both lack it.
func listAssumedVoters(membership *pb.Membership) []kv.ReplicaID {
	if len(membership.GetVoters()) != minLargeGroupSize-1 || len(membership.Learners) == 0 || isJoint(membership) {
		return nil
	}
	return append(slices.Clone(membership.Voters), membership.Learners[0])
}

// getRestartVoters returns the voters that the restart rules count. They are the joint membership of s and listAssumedVoters. s may be nil.
func (s *voterSet) getRestartVoters() *voterSet {
	if s != nil && s.assumed != nil {
		return s.assumed
	}
	return s
}

func (g *Group) newVoterSet(membership *pb.Membership) *voterSet {
	set := &voterSet{membership: membership, version: getVersionNumber(membership)}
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
	if assumedIDs := listAssumedVoters(membership); assumedIDs != nil {
		set.assumed = g.newVoterSet(&pb.Membership{Voters: assumedIDs, OutgoingVoters: membership.Voters})
		set.assumed.membership, set.assumed.version = membership, set.version
	}
	return set
}

func getVersionNumber(membership *pb.Membership) uint64 {
	if membership == nil {
		return 0
	}
	return membership.Version + 1
}

// isUnknown reports whether the replica is uninitialized. s may be nil.
func (s *voterSet) isUnknown() bool { return s == nil || len(s.replicaIDs) == 0 }

// isSharedWith reports whether the local replica and one on p are voters. s may be nil.
func (s *voterSet) isSharedWith(p *peer) bool {
	return s != nil && s.selfMask != 0 && slices.Contains(s.peers, p)
}

func (s *voterSet) hasQuorum(mask uint64) bool { return s.quorum.IsReached(mask) }

func (s *voterSet) hasReachableQuorum() bool { return s.hasQuorum(s.getReachableMask()) }

func (s *voterSet) getReachableMask() (mask uint64) {
	for i, p := range s.peers {
		if p == nil || p.isReachable() {
			mask |= 1 << i
		}
	}
	return mask
}

// hasAnyMajority reports whether mask holds a majority of the incoming or of the outgoing voters.
func (s *voterSet) hasAnyMajority(mask uint64) bool { return s.hasAnyMajorityWithSuspects(mask, 0) }

// hasAnyMajorityWithSuspects is hasAnyMajority after the addition of voters of suspectMask, which may have old disks. It adds as
// many as form a minority with the local replica.
func (s *voterSet) hasAnyMajorityWithSuspects(mask, suspectMask uint64) bool {
	for _, voterMask := range [...]uint64{s.quorum.IncomingMask, s.quorum.OutgoingMask} {
		voterCount := bits.OnesCount64(voterMask)
		suspectCount := min(bits.OnesCount64(suspectMask&voterMask&^mask), max((voterCount-1)/2-1, 0))
		if bits.OnesCount64(mask&voterMask)+suspectCount > voterCount/2 {
			return true
		}
	}
	return false
}
