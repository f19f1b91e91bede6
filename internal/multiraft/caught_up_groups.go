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
// No message passes a fence, so the lists of an earlier record, even of an earlier process, hold for the peers that are still fenced.

// addCaughtUpGroups sets the two lists of record. It reports whether they need a sync, because they differ from those of previous.
func (f *fencer) addCaughtUpGroups(state *checkState, record, previous *pb.FenceRecord) (needsSync bool) {
	h := f.host
	nodeIDs := slices.DeleteFunc(slices.Clone(state.awaitedNodeIDs), func(nodeID kv.NodeID) bool { return f.fences[nodeID] == nil })
	if len(nodeIDs) == 0 || state.hasOnlySmallGroups || !h.areVotersRecorded() {
		return false
	}
	stored := f.response.Load().Record
	keptIDs := slices.DeleteFunc(slices.Clone(nodeIDs), func(nodeID kv.NodeID) bool {
		return h.config.Resumption != nil || !slices.Contains(stored.GetFencedAwaitedNodeIds(), nodeID) // A resumed disk is below its position.
	})
	h.groupMutex.RLock()
	for groupID, g := range h.groups {
		if g.hasCaughtUpBesideAwaitedVoter() {
			record.CaughtUpGroupIds = append(record.CaughtUpGroupIds, groupID)
		} else if _, isStored := slices.BinarySearch(stored.GetCaughtUpGroupIds(), groupID); isStored && g.needsStoredException(keptIDs) {
			// The group has not caught up without the other peers of nodeIDs.
			record.CaughtUpGroupIds, nodeIDs = append(record.CaughtUpGroupIds, groupID), keptIDs
		}
	}
	h.groupMutex.RUnlock()
	if len(record.CaughtUpGroupIds) == 0 {
		return false
	}
	slices.Sort(record.CaughtUpGroupIds)
	record.FencedAwaitedNodeIds = nodeIDs
	return h.isStarted.Load() && // Until then, the lists are part of the stored ones.
		(!slices.Equal(record.CaughtUpGroupIds, previous.GetCaughtUpGroupIds()) || !slices.Equal(nodeIDs, previous.GetFencedAwaitedNodeIds()))
}

// needsStoredException reports whether the replica has an intact log, and may share a large group with one of nodeIDs.
// Any goroutine may call it.
func (g *Group) needsStoredException(nodeIDs []kv.NodeID) bool {
	voters := g.view.Load().voters
	if voters.isUnknown() {
		return len(nodeIDs) > 0 && !g.host.isRecovered.Load()
	}
	return !g.isRestoring.Load() && isLargeMembership(voters.membership) &&
		slices.ContainsFunc(nodeIDs, func(nodeID kv.NodeID) bool { return kv.FindReplica(voters.membership, nodeID) != 0 })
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
