package multiraft

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	pb "github.com/perkv/perkv/proto/perkvpb"
)

// No peer can replace a lost entry that only this replica had, and the end of the detached log is a vote floor for all of
// them. But every commit is on some other voter too. So a log that is as recent as that of every other voter has every
// commit, and the replica can discard its detached logs. A voter that is absent or lost proves nothing.

// lossCheckRoundCount is 2 because a leader commits without its own sync. It can commit an entry with a voter that has already
// answered, and then lose that entry in a crash before it answers itself.
const lossCheckRoundCount = 2

// startLossCheck compares the log with those of the other voters, if its lost entries may be uncommitted.
func (g *Group) startLossCheck() {
	if g.isCheckingLoss || !g.mayDiscardLostEntries() {
		return
	}
	voters := g.voters
	lastTerm, lastIndex := g.log.GetEnd()
	g.isCheckingLoss = g.host.startGoroutine(func() {
		isMostRecent := true
		for range lossCheckRoundCount {
			isMostRecent = isMostRecent && g.isMostRecentAmongVoters(voters, lastTerm, lastIndex)
		}
		g.loop.postTask(func() {
			if g.isCheckingLoss = false; !isMostRecent || g.isRemoved {
				return
			}
			if g.handleReady(); g.voters == voters && g.containsEntry(lastIndex, lastTerm) && g.mayDiscardLostEntries() {
				g.host.logger.Warn("discarding lost log entries that no other voter has", "group_id", g.id, "first_index", g.lastIndex+1)
				g.removeDetachedLogs()
				g.checkReplayEnd()
			}
		})
	})
}

// mayDiscardLostEntries reports whether the next entry of the log is lost, is not known to be committed, and needs another of
// g.voters for its commit.
func (g *Group) mayDiscardLostEntries() bool {
	if !g.hasLostEntries() || getDetachedCommit(g.log) > g.lastIndex || g.voters.hasQuorum(g.voters.selfMask) {
		return false
	}
	firstDetached, _ := findEntriesAfter(g.log, g.lastIndex).FirstIndex()
	hasNewerVoters := false
	err := visitEntries(g.log, g.appliedIndex, g.lastIndex, func(entry *raftpb.Entry) error {
		hasNewerVoters = hasNewerVoters || entry.GetType() == raftpb.EntryConfChangeV2
		return nil
	})
	return g.checkError(err) && !hasNewerVoters && firstDetached > g.lastIndex+1
}

// isMostRecentAmongVoters reports whether every other voter answers, with a log that does not end after term and index. It
// runs off the event loop.
func (g *Group) isMostRecentAmongVoters(voters *voterSet, term, index uint64) bool {
	for i, p := range voters.peers {
		if p == nil {
			continue
		}
		// A node that has not recovered may have an old disk.
		response := p.queryPosition()
		if response.GetIsRecovering() || !slices.ContainsFunc(response.GetLogEnds(), func(end *pb.RaftLogEnd) bool {
			return end.GroupId == g.id && end.ReplicaId == voters.replicaIDs[i] && !isLogEndAfter(end, term, index)
		}) {
			return false
		}
	}
	return true
}
