package multiraft

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// A membership takes effect when it is applied, so a voter that has not answered may count other quorums than any answer names. For
// example, A has committed the joint membership that adds D with B and C, which have not learnt of that commit. D may lead, and count an
// acknowledgement that B has lost.
//
// A committed change is in the logs of a majority of the previous voters. The comparison reaches one of them, or else the local log
// has the change, so the answers list the memberships in their logs that are not applied.
//
// Invariant: while a required peer has not answered, a replica is suspended if an unapplied membership has an awaited voter, or a
// majority that has not answered. As with floors, the changes that a log gets later do not count.

// loggedMembership is a membership change in the local log.
type loggedMembership struct {
	index       uint64
	membership  *pb.Membership
	isRecovered bool // The log had it when the host was opened.
}

// loadUnappliedMemberships reads the entries that the replay does not apply.
func (g *Group) loadUnappliedMemberships() {
	_, _, commit := g.log.GetHardState()
	g.checkError(visitEntries(g.log, commit, g.recovered.lastIndex, func(entry *raftpb.Entry) error {
		g.addUnappliedMembership(entry, true)
		return nil
	}))
}

// addUnappliedMembership ignores an invalid change, which stops the node if it is ever applied.
func (g *Group) addUnappliedMembership(entry *raftpb.Entry, isRecovered bool) {
	if !isMembershipChange(entry) {
		return
	}
	if _, membership, err := decodeMembershipChange(entry.Data); err == nil {
		g.unappliedMemberships = append(slices.Clip(g.unappliedMemberships), loggedMembership{entry.GetIndex(), membership, isRecovered})
	}
}

// appendToLog writes entries, which may be empty, and publishes their membership changes.
func (g *Group) appendToLog(entries []*raftpb.Entry) {
	g.log.Append(entries)
	if len(entries) == 0 || len(g.unappliedMemberships) == 0 && !slices.ContainsFunc(entries, isMembershipChange) {
		return
	}
	g.dropUnappliedMemberships(func(index uint64) bool { return index >= entries[0].GetIndex() })
	for _, entry := range entries {
		g.addUnappliedMembership(entry, false)
	}
	view := *g.view.Load()
	view.unappliedMemberships = g.unappliedMemberships
	g.view.Store(&view)
}

func (g *Group) dropUnappliedMemberships(isDropped func(index uint64) bool) {
	g.unappliedMemberships = slices.DeleteFunc(slices.Clone(g.unappliedMemberships),
		func(logged loggedMembership) bool { return isDropped(logged.index) })
}

// selectUnappliedMemberships returns the next value of peerResult.unappliedMemberships for the group of end. Unless isFirst, it only
// keeps those of previous that end still lists.
func selectUnappliedMemberships(previous []*pb.Membership, end *pb.RaftLogEnd, isFirst bool) []*pb.Membership {
	return slices.DeleteFunc(slices.Clone(end.UnappliedMemberships), func(membership *pb.Membership) bool {
		return validateMembership(membership) != nil || !isFirst && !slices.ContainsFunc(previous, membership.EqualVT)
	})
}

// mayVoteWith reports whether the replica, a learner in view, may be a voter of a large membership beside one on p.
func (g *Group) mayVoteWith(view *groupView, p *peer) bool {
	return view.voters != nil && view.voters.selfMask == 0 && view.voters.getRestartVoters().isSharedWith(p) ||
		slices.ContainsFunc(view.unappliedMemberships, func(logged loggedMembership) bool {
			voters := logged.membership.Voters
			return isLargeMembership(logged.membership) && slices.Contains(voters, g.replicaID) &&
				slices.Contains(voters, kv.FindReplica(logged.membership, p.nodeID))
		})
}

// mayHaveNewerVoters reports whether the invariant suspends the replica, whose newest known voters are given. Promises end that, since
// their answers had no such change, and no earlier leader can commit one. Any goroutine may call it.
func (g *Group) mayHaveNewerVoters(state *checkState, newest *voterSet) bool {
	isUnanswered := func(result peerResult) bool { return result.isRecovering || result.ends[g.id].GetMembership() == nil }
	if !state.hasUnansweredPeer || newest.selfMask == 0 || g.hasPromises.Load() {
		return false
	}
	isInDoubt := func(membership *pb.Membership) bool {
		if getVersionNumber(membership) <= newest.version || slices.Equal(membership.Voters, newest.membership.Voters) &&
			slices.Equal(membership.OutgoingVoters, newest.membership.OutgoingVoters) {
			return false
		}
		voters := g.newVoterSet(membership)
		return state.getAwaitedMask(voters) != 0 || voters.hasAnyMajority(state.selectVoters(voters, isUnanswered))
	}
	return slices.ContainsFunc(g.view.Load().unappliedMemberships, func(logged loggedMembership) bool {
		return logged.isRecovered && isInDoubt(logged.membership)
	}) || state.selectVoters(newest, func(result peerResult) bool { return slices.ContainsFunc(result.unappliedMemberships[g.id], isInDoubt) }) != 0
}
