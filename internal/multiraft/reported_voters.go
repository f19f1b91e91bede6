package multiraft

import pb "github.com/perkv/perkv/proto/perkvpb"

// needsNewerAnswers reports whether a replica is, or may turn out to be, suspended on a node that uses reported voters.
func (h *Host) needsNewerAnswers() bool {
	return h.fencer != nil && h.peerCheck.state.Load().hasUnansweredPeer && (!h.isRecovered.Load() || len(h.ListAwaitedPeers()) > 0)
}

// listReportedVoters returns the voters in ends that are newer than those of the local replica.
func (h *Host) listReportedVoters(ends map[uint64]*pb.RaftLogEnd) map[uint64]*voterSet {
	h.groupMutex.RLock()
	defer h.groupMutex.RUnlock()
	reported, startupGroups := map[uint64]*voterSet{}, h.peerCheck.state.Load().startupGroups
	for groupID, end := range ends {
		g, version := h.groups[groupID], getVersionNumber(end.Membership)
		if g == nil || version <= startupGroups[groupID].membershipVersion { // The replay supplies such voters.
			continue
		}
		if local := g.view.Load().voters; local.isUnknown() || version > local.version {
			reported[groupID] = g.newVoterSet(end.Membership)
		}
	}
	return reported
}

// mergeReportedVoters keeps the newest voters of each group. It takes ownership of reported.
func (s *checkState) mergeReportedVoters(reported map[uint64]*voterSet) {
	if len(reported) == 0 {
		return
	}
	for groupID, previous := range s.reportedVoters {
		if reported[groupID] == nil || reported[groupID].version < previous.version {
			reported[groupID] = previous
		}
	}
	s.reportedVoters = reported
}

// getNewestVoters returns the reported voters if they are newer than local and include the replica, and otherwise local.
// Without a fencer the node queries only the members that its own disk lists, so a voter keeps its own membership.
func (g *Group) getNewestVoters(state *checkState, local *voterSet) *voterSet {
	reported := state.reportedVoters[g.id]
	if reported == nil || reported.version <= local.version || reported.selfMask == 0 || g.host.fencer == nil && local.selfMask != 0 {
		return local
	}
	return reported
}
