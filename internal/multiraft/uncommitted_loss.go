package multiraft

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// No peer can replace a lost entry that no intact replica has, and the end of the detached log is a vote floor for all of them.
// But every commit is on a majority. So if the voters that report a more recent log form no majority with this replica, its log
// has every commit, and it can discard its detached logs. A voter that is absent or lost proves nothing.
// The proof assumes that the other voters' disks have lost nothing, which no node can verify, so each discard is recorded.

// lossCheckRoundCount is 2 because a leader commits without its own sync. It can commit an entry with a voter that has already
// answered, and then lose that entry in a crash before it answers itself.
const lossCheckRoundCount = 2

// lossCheck is the state of a replica that it compares with the other voters, off the event loop.
type lossCheck struct {
	groupID, term       uint64
	lastTerm, lastIndex uint64
}

// startLossCheck compares the log with those of the other voters, unless it records the commit of a lost entry.
func (g *Group) startLossCheck() {
	if g.isCheckingLoss || !g.hasLostEntries() || getDetachedCommit(g.log) > g.lastIndex {
		return
	}
	voterSets := []*voterSet{g.voters} // A leader may have applied the later changes in the log.
	if !g.checkError(visitEntries(g.log, g.appliedIndex, g.lastIndex, func(entry *raftpb.Entry) error {
		if entry.GetType() != raftpb.EntryConfChangeV2 {
			return nil
		}
		_, membership, err := decodeMembershipChange(entry.Data)
		if err == nil {
			voterSets = append(voterSets, g.newVoterSet(membership))
		}
		return err
	})) {
		return
	}
	check := lossCheck{groupID: g.id, term: g.term}
	check.lastTerm, check.lastIndex = g.log.GetEnd()
	g.isCheckingLoss = g.host.startGoroutine(func() {
		isUncommitted := !slices.ContainsFunc(slices.Repeat(voterSets, lossCheckRoundCount), check.mayLackCommit)
		g.loop.postTask(func() {
			if g.isCheckingLoss = false; !isUncommitted || g.isRemoved || g.appendDetachedEntries() {
				return
			}
			if g.hasLostEntries() && g.lastIndex == check.lastIndex && g.containsEntry(check.lastIndex, check.lastTerm) {
				g.discardLostEntries()
			}
		})
	})
}

// discardLostEntries changes nothing if the record of the discard fails. The next campaign then repeats the check.
func (g *Group) discardLostEntries() {
	entries := DiscardedEntries{GroupID: g.id, Membership: g.membership, FirstIndex: g.lastIndex + 1}
	entries.Term, entries.LastIndex = g.detachedLog.GetEnd()
	if g.host.recordDiscard(Discard{Cause: DiscardCorruptEntries, Groups: []DiscardedEntries{entries}}) == nil {
		g.host.logger.Warn("discarding lost log entries that no majority had", "group_id", g.id, "first_index", entries.FirstIndex)
		g.removeDetachedLogs()
		g.checkReplayEnd()
	}
}

// mayLackCommit queries voters, and returns false if they have committed no entry after the log, and cannot do so with an
// acknowledgement that preceded the loss.
func (c lossCheck) mayLackCommit(voters *voterSet) bool {
	holderMask := voters.selfMask
	for i, p := range voters.peers {
		if p == nil {
			continue
		}
		response := p.queryPosition(c.groupID)
		end := indexLogEnds(response.GetLogEnds())[c.groupID]
		if response.GetIsRecovering() || end.GetReplicaId() != voters.replicaIDs[i] { // It may have an old disk until it has recovered.
			return true
		}
		if isLogEndAfter(end, c.lastTerm, c.lastIndex) {
			if end.CurrentTerm < c.term { // The loss has started a new term, and only a leader of an earlier one counts the lost entries.
				return true
			}
			holderMask |= 1 << i
		}
	}
	return voters.hasAnyMajority(holderMask)
}
