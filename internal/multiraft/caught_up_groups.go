package multiraft

import (
	"slices"

	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// Only the response of an awaited peer ends the comparison with it, because the disk may have lost whole replicas. A large group can
// catch up without that peer, however. After a further restart, its replica would still report that it awaits a voter, with which it
// may have committed a lost entry as a leader. That suspends each other restarted voter, and those suspend it in turn.
//
// The FenceRecord therefore lists the groups that have caught up, and the awaited peers that the node has fenced. The replica of such a
// group still awaits those peers after a restart, but does not report that.
//
// Invariant: the recorded position covers the entries and the term with which each listed replica has reached the floors that followed
// its promises, and every message from or to a listed peer. A disk that has reached that position has lost nothing that they share.

// addCaughtUpGroups sets the two lists of record. It reports whether they need a sync, because they differ from those of previous.
func (f *fencer) addCaughtUpGroups(state *checkState, record, previous *pb.FenceRecord) (needsSync bool) {
	h := f.host
	nodeIDs := slices.DeleteFunc(slices.Clone(state.awaitedNodeIDs), func(nodeID kv.NodeID) bool { return f.fences[nodeID] == nil })
	if len(nodeIDs) == 0 || state.hasOnlySmallGroups || !h.areVotersRecorded() {
		return false
	}
	h.groupMutex.RLock()
	for groupID, g := range h.groups {
		if g.hasCaughtUpBesideAwaitedVoter() {
			record.CaughtUpGroupIds = append(record.CaughtUpGroupIds, groupID)
		}
	}
	h.groupMutex.RUnlock()
	if len(record.CaughtUpGroupIds) == 0 {
		return false
	}
	slices.Sort(record.CaughtUpGroupIds)
	record.FencedAwaitedNodeIds = nodeIDs
	return !slices.Equal(record.CaughtUpGroupIds, previous.GetCaughtUpGroupIds()) || !slices.Equal(nodeIDs, previous.GetFencedAwaitedNodeIds())
}

// hasCaughtUpBesideAwaitedVoter reports whether the replica of a large group has its promises, and has reached the floors and the terms
// of the responses. Any goroutine may call it.
func (g *Group) hasCaughtUpBesideAwaitedVoter() bool {
	if !g.hasPromises.Load() {
		return false
	}
	state, view := g.host.peerCheck.state.Load(), g.view.Load() // This state has the floors that have followed the promises.
	if view.voters.isUnknown() || !isLargeMembership(view.voters.membership) || state.getAwaitedMask(view.voters) == 0 ||
		g.isRestoring.Load() || view.Term < state.reportedTerms[g.id] || g.lacksAnswers(state, view.voters) {
		return false
	}
	for range state.listBindingFloors(g.id) {
		return false
	}
	return true
}

// mayShareLostEntries reports whether voters include an awaited peer, apart from those that the record of the start excepts for the group.
func (g *Group) mayShareLostEntries(state *checkState, voters *voterSet) bool {
	awaitedMask := state.getAwaitedMask(voters)
	if f := g.host.fencer; f != nil {
		record := f.startRecord.Load()
		if _, hasCaughtUp := slices.BinarySearch(record.GetCaughtUpGroupIds(), g.id); hasCaughtUp {
			for index, replicaID := range voters.replicaIDs {
				if slices.Contains(record.FencedAwaitedNodeIds, kv.GetNodeID(replicaID)) {
					awaitedMask &^= 1 << index
				}
			}
		}
	}
	return awaitedMask != 0
}
