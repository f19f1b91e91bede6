package multiraft

import "github.com/perkv/perkv/internal/kv"

// A damaged frame may cost a replica entries that it has acknowledged. wal.Salvage still proves its term, its vote and the
// end of its log, and keeps the entries after the lost ones in a detached log.
//
// Invariant: until its log is as recent as the detached log, a replica votes as if it had lost nothing, and does not
// campaign. It gets there through a leader, or once its checkpoint or a peer has replaced the lost entries.

// hasLostEntriesAfter reports whether the log was more recent than term and index before it lost entries.
func (g *Group) hasLostEntriesAfter(term, index uint64) bool {
	return g.detachedLog != nil && g.detachedLog.IsMoreRecent(term, index)
}

func (g *Group) hasLostEntries() bool {
	return g.detachedLog != nil && g.hasLostEntriesAfter(g.log.GetEnd())
}

// restoreLostEntries appends entries of the detached log if that contains the log's last entry. The result is a prefix of
// the former log. Otherwise it asks the other members for the lost entries. The replica has no leader.
func (g *Group) restoreLostEntries() {
	g.handleReady()
	lastTerm, lastIndex := g.log.GetEnd()
	if !g.hasLostEntriesAfter(lastTerm, lastIndex) {
		return
	}
	if term, err := g.detachedLog.Term(lastIndex); err != nil || term != lastTerm {
		for _, member := range g.members {
			if member != g.replicaID && g.host.getPeer(kv.GetNodeID(member)).isReachable() {
				g.requestCommittedEntries(member)
			}
		}
		return
	}
	_, endIndex := g.detachedLog.GetEnd()
	_, _, commit := g.detachedLog.GetHardState()
	entries, err := g.detachedLog.Entries(lastIndex+1, endIndex+1, maxRewriteSize)
	if g.checkError(err) {
		g.log.SetHardState(g.term, g.vote, max(g.commit, min(commit, lastIndex+uint64(len(entries)))))
		g.log.Append(entries)
		g.restartAfterAppend()
	}
}

// releaseDetachedLog deletes the detached log once the replica is removed or its log is as recent. Each detached entry is
// then in the log, in a checkpoint, or replaced by a later leader.
func (g *Group) releaseDetachedLog() {
	if g.detachedLog != nil && (g.isRemoved || !g.hasLostEntries()) {
		g.detachedLog.Remove(0)
		g.detachedLog = nil
	}
}
