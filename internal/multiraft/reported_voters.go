package multiraft

import pb "github.com/perkv/perkv/proto/perkvpb"

// needsNewerAnswers reports whether a replica is, or may turn out to be, suspended on a node that uses reported voters.
func (h *Host) needsNewerAnswers() bool {
	return h.fencer != nil && h.peerCheck.state.Load().hasUnansweredPeer && (!h.isRecovered.Load() || len(h.ListAwaitedPeers()) > 0)
}

// listReportedVoters returns the voters in ends that are newer than those of the local replica. It returns none without
// a fencer, because the node then queries only the voters that its own disk lists.
func (h *Host) listReportedVoters(ends map[uint64]*pb.RaftLogEnd) map[uint64]*voterSet {
	if h.fencer == nil {
		return nil
	}
	h.groupMutex.RLock()
	defer h.groupMutex.RUnlock()
	reported := map[uint64]*voterSet{}
	for groupID, end := range ends {
		if g := h.groups[groupID]; g != nil {
			if local := g.view.Load().voters; !local.isUnknown() && getVersionNumber(end.Membership) > local.version {
				reported[groupID] = g.newVoterSet(end.Membership)
			}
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
