package multiraft

import (
	"github.com/perkv/perkv/internal/syncutil"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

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
			reported[groupID] = g.newVoterSet(end.Membership).getRestartVoters()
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
// Without a fencer the node queries only the members that it knew at its start, so a voter keeps that membership.
func (g *Group) getNewestVoters(state *checkState, local *voterSet) *voterSet {
	if newer := state.startupGroups[g.id].newerVoters; newer != nil && newer.version > local.version {
		local = newer
	}
	local = local.getRestartVoters()
	reported := state.reportedVoters[g.id]
	if reported == nil || reported.version <= local.version || reported.selfMask == 0 || g.host.fencer == nil && local.selfMask != 0 {
		return local
	}
	return reported
}

// listNewerMembershipVersions returns RaftPositionRequest.MembershipVersions for the next query of p, whose state is result. A voter
// that has missed the promotion of the local replica, or its own, would otherwise omit the group, and so count as unknown.
func (p *peer) listNewerMembershipVersions(state *checkState, result peerResult) map[uint64]uint64 {
	if result.ends == nil || !state.hasUnansweredPeer && len(result.floors) == 0 {
		return nil
	}
	p.host.groupMutex.RLock()
	defer p.host.groupMutex.RUnlock()
	versions := map[uint64]uint64{}
	for groupID, g := range p.host.groups {
		voters := g.view.Load().voters
		if voters == nil || !state.hasUnansweredPeer && result.floors[groupID] == nil {
			continue
		}
		if voters = g.getNewestVoters(state, voters); voters.isSharedWith(p) && getVersionNumber(result.ends[groupID].GetMembership()) < voters.version {
			versions[groupID] = voters.version
		}
	}
	return versions
}

// resumeVoterQueries ends the pause in the queries of the voters of a suspended replica, which may have answered before its suspension.
func (g *Group) resumeVoterQueries() {
	for _, p := range g.getNewestVoters(g.host.peerCheck.state.Load(), g.voters).peers {
		if p != nil && p.isQueryPaused.Load() {
			syncutil.SendSignal(p.queryWakeup)
		}
	}
}
