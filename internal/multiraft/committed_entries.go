package multiraft

import "github.com/perkv/perkv/internal/kv"

// Damage can leave a group with no replica that is able to win an election, although its replicas together have every
// entry. A committed entry is final, so a replica without a leader may take it from any other. A replica that has lost
// entries also takes those after the sender's commit index, which lags after a restart. Its query has reject set.

func (g *Group) requestCommittedEntries(from kv.ReplicaID) { g.requestEntriesAfter(from, g.commit) }

func (g *Group) requestEntriesAfter(from kv.ReplicaID, index uint64) {
	query := g.newMessage(msgEntryQuery, from)
	query.index, query.reject = max(index, g.commit), g.hasLostEntries()
	g.loop.sendMessage(&query)
}

// sendCommittedEntries answers query if the log or a detached log has the entry after query.index as a committed one, or
// query.reject is set.
func (g *Group) sendCommittedEntries(query *message) {
	g.handleReady()
	log := findEntriesAfter(g.log, query.index)
	logTerm, err := log.Term(query.index)
	_, endIndex := log.GetEnd()
	_, _, commit := log.GetHardState()
	if log == g.log {
		commit = g.commit
	}
	if !query.reject {
		endIndex = min(endIndex, commit)
	}
	if err != nil || logTerm == 0 || query.index >= endIndex || g.leaderID != 0 {
		return
	}
	reply := g.newMessage(msgCommittedEntries, query.from)
	reply.index, reply.logTerm, reply.commit = query.index, logTerm, commit
	if reply.entries, err = log.Entries(query.index+1, endIndex+1, maxAppendSize); g.checkError(err) {
		g.loop.sendMessage(&reply)
	}
}

func (g *Group) appendCommittedEntries(m *message) {
	senderID, endIndex := m.from, m.index+uint64(len(m.entries))
	if (m.index == g.commit || g.hasLostEntries()) && g.appendPeerEntries(m) {
		g.loop.runAfterSync(func() { g.requestEntriesAfter(senderID, endIndex) })
	}
}

// appendPeerEntries takes the append m, from a replica that does not lead, and reports whether the log now has its entries.
// The log stays a prefix of some leader's and never gets less recent, so it keeps every entry that its acknowledgement
// has committed. The replica takes the sender's term, because a leader of an earlier one may lack committed entries.
func (g *Group) appendPeerEntries(m *message) bool {
	g.handleReady()
	if g.leaderID != 0 || g.hasDiverged || len(m.entries) == 0 || m.index < g.commit || !g.containsEntry(m.index, m.logTerm) {
		return false
	}
	term, vote, entries, endIndex := max(g.term, m.term), g.vote, m.entries, m.index+uint64(len(m.entries))
	for len(entries) > 0 && g.containsEntry(entries[0].GetIndex(), entries[0].GetTerm()) {
		entries = entries[1:]
	}
	if count := len(entries); count > 0 {
		if g.log.IsMoreRecent(entries[count-1].GetTerm(), endIndex) || !g.admitEntries(m) {
			return false
		}
		if entries[0].GetIndex() <= g.lastIndex { // A leader of the current term may count on the replaced entries.
			term = max(term, g.term+1)
		}
	}
	if term > g.term {
		vote = 0
	}
	g.log.SetHardState(term, vote, g.commit)
	g.log.SetHardState(term, vote, max(g.commit, min(m.commit, endIndex))) // Append writes it.
	g.appendToLog(entries)
	g.restartAfterAppend()
	return true
}

// restartAfterAppend follows an append that package raft did not request. The entries are applied once they are synced.
func (g *Group) restartAfterAppend() {
	g.appendSyncNumber = g.loop.requestedSyncCount + 1
	g.waitForSync()
	g.restartRaft()
	g.followedIndex = g.lastIndex
}
