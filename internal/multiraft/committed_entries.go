package multiraft

import "github.com/perkv/perkv/internal/kv"

// Damage can leave a group with no replica that is able to win an election, although its replicas together have every
// entry. A committed entry is final, so a replica without a leader may take it from any other.

func (g *Group) requestCommittedEntries(from kv.ReplicaID) {
	query := g.newMessage(msgEntryQuery, from)
	query.index = g.commit
	g.loop.sendMessage(&query)
}

// sendCommittedEntries answers query if the log has the entry after query.index as a committed one.
func (g *Group) sendCommittedEntries(query *message) {
	g.handleReady()
	logTerm, err := g.log.Term(query.index)
	if err != nil || logTerm == 0 || query.index >= g.commit || g.leaderID != 0 {
		return
	}
	reply := g.newMessage(msgCommittedEntries, query.from)
	reply.index, reply.logTerm = query.index, logTerm
	if reply.entries, err = g.log.Entries(query.index+1, g.commit+1, maxAppendSize); g.checkError(err) {
		g.loop.sendMessage(&reply)
	}
}

// appendCommittedEntries replaces only entries that conflict with those of m, and so can never be committed. The replica
// first takes the sender's term, because a leader of an earlier one may lack the entries.
func (g *Group) appendCommittedEntries(m *message) {
	g.handleReady()
	commit := m.index + uint64(len(m.entries))
	if g.leaderID != 0 || g.hasDiverged || m.index != g.commit || commit == g.commit ||
		!g.containsEntry(m.index, m.logTerm) || !g.admitEntries(m) {
		return
	}
	term, vote, entries := g.term, g.vote, m.entries
	if m.term > term {
		term, vote = m.term, 0
	}
	for len(entries) > 0 && g.containsEntry(entries[0].GetIndex(), entries[0].GetTerm()) {
		entries = entries[1:]
	}
	if count := len(entries); count > 0 && g.log.IsMoreRecent(entries[count-1].GetTerm(), commit) {
		return // Only a leader may make a log less recent, because the sender may have diverged.
	}
	g.log.SetHardState(term, vote, g.commit)
	g.log.SetHardState(term, vote, commit) // Append writes it.
	g.log.Append(entries)
	g.restartAfterAppend()
	senderID := m.from
	g.loop.runAfterSync(func() { g.requestCommittedEntries(senderID) })
}

// restartAfterAppend follows an append that package raft did not request. The entries are applied once they are synced.
func (g *Group) restartAfterAppend() {
	g.appendSyncNumber = g.loop.requestedSyncCount + 1
	g.waitForSync()
	g.restartRaft()
	g.followedIndex = g.lastIndex
}
