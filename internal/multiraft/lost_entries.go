package multiraft

import (
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/wal"
)

// A damaged frame may cost a replica entries that it has acknowledged. wal.Salvage still proves its term, its vote and the
// end of its log, and keeps the entries after the lost ones in detached logs. Group.detachedLog is the last of them.
//
// Invariant: until its log is as recent as detachedLog, a replica votes as if it had lost nothing, and does not
// campaign. It gets there through a leader, or once its checkpoint or a peer has replaced the lost entries. The only other
// end of that state is the proof of startLossCheck.

// hasLostEntriesAfter reports whether the log was more recent than term and index before it lost entries.
func (g *Group) hasLostEntriesAfter(term, index uint64) bool {
	return g.detachedLog != nil && g.detachedLog.IsMoreRecent(term, index)
}

func (g *Group) hasLostEntries() bool {
	return g.detachedLog != nil && g.hasLostEntriesAfter(g.log.GetEnd())
}

// restoreLostEntries continues the log from a detached log, or else asks the other members for the lost entries. The replica
// has no leader.
func (g *Group) restoreLostEntries() {
	if g.appendDetachedEntries() || !g.hasLostEntries() {
		return
	}
	for _, member := range g.members {
		if member != g.replicaID && g.host.getPeer(kv.GetNodeID(member)).isReachable() {
			g.requestCommittedEntries(member)
		}
	}
}

// appendDetachedEntries reports whether a detached log contains the log's last entry and later ones, and appends some of
// those. The result is a prefix of a former log.
func (g *Group) appendDetachedEntries() bool {
	if g.handleReady(); !g.hasLostEntries() {
		return false
	}
	lastTerm, lastIndex := g.log.GetEnd()
	for _, detached := range g.log.ListDetachedLogs() {
		_, endIndex := detached.GetEnd()
		if term, err := detached.Term(lastIndex); err != nil || term != lastTerm || endIndex == lastIndex {
			continue
		}
		_, _, commit := detached.GetHardState()
		entries, err := detached.Entries(lastIndex+1, endIndex+1, maxRewriteSize)
		if g.checkError(err) {
			g.log.SetHardState(g.term, g.vote, max(g.commit, min(commit, lastIndex+uint64(len(entries)))))
			g.appendToLog(entries)
			g.restartAfterAppend()
		}
		return err == nil
	}
	return false
}

// findEntriesAfter returns log, or, if that ends at or before index, the first more recent detached log that ends after it.
func findEntriesAfter(log *wal.GroupLog, index uint64) *wal.GroupLog {
	if _, lastIndex := log.GetEnd(); index >= lastIndex {
		for _, detached := range log.ListDetachedLogs() {
			if _, endIndex := detached.GetEnd(); index < endIndex && detached.IsMoreRecent(log.GetEnd()) {
				return detached
			}
		}
	}
	return log
}

// getDetachedCommit returns the highest commit index of the detached logs of log.
func getDetachedCommit(log *wal.GroupLog) (commit uint64) {
	for _, detached := range log.ListDetachedLogs() {
		_, _, detachedCommit := detached.GetHardState()
		commit = max(commit, detachedCommit)
	}
	return commit
}

// releaseDetachedLog deletes the detached logs once the replica is removed, or its log is as recent and has their commit
// index. Each detached entry is then in the log, in a checkpoint, or replaced by a later leader.
func (g *Group) releaseDetachedLog() {
	if g.detachedLog != nil && (g.isRemoved || !g.hasLostEntries() && g.commit >= getDetachedCommit(g.log)) {
		g.removeDetachedLogs()
	}
}

func (g *Group) removeDetachedLogs() {
	if !g.isRemoved {
		g.writeCommitIndex()
	}
	g.log.RemoveDetachedLogs()
	g.detachedLog = nil
}
