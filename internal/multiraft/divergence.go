package multiraft

import (
	"errors"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/perkv/perkv/internal/kv"
)

// A replica has diverged if a leader lacks an entry that the replica knows to be committed. That leader was elected by a
// node that had lost the entry, and did not wait for this one. Package raft compares no terms below the commit index.

// ErrLogConflict reports that the replica has diverged, so its disk may hold the only copy of acknowledged entries.
var ErrLogConflict = errors.New("the leader's log conflicts with a committed entry")

// admitAppend returns false if the replica has diverged, which the append m may reveal, or has answered m itself.
func (g *Group) admitAppend(m *message) bool {
	if m.term < g.term {
		return true
	}
	if m.index <= g.commit {
		// By the log matching property, the last common index decides.
		index, term := min(m.index+uint64(len(m.entries)), g.commit), m.logTerm
		if index > m.index {
			term = m.entries[index-m.index-1].GetTerm()
		}
		g.compareCommittedEntry(m.from, index, term)
		if !g.hasDiverged && index < g.commit && !g.containsEntry(g.commit, m.term) {
			g.acknowledgeComparedPrefix(m, index)
			return false
		}
	}
	return !g.hasDiverged
}

// acknowledgeComparedPrefix answers the append m, which ends at index, below a commit index from an earlier term. Package raft would
// acknowledge that commit index, so the leader would count entries that nobody has compared, or ignore an index beyond its log for ever.
func (g *Group) acknowledgeComparedPrefix(m *message, index uint64) {
	g.handleMessage(&message{kind: raftpb.MsgHeartbeat, from: m.from, to: g.replicaID, term: m.term, incarnation: m.incarnation})
	if g.handleReady(); g.term == m.term {
		acknowledgement := g.newMessage(raftpb.MsgAppResp, m.from)
		acknowledgement.index = index
		g.loop.sendAfterSync(&acknowledgement)
	}
}

// compareCommittedEntry sets hasDiverged if the entry that leaderID has at index, of term, contradicts a committed one.
// The node then stops, unless Config.DiscardsConflicts is set.
func (g *Group) compareCommittedEntry(leaderID kv.ReplicaID, index, term uint64) {
	if index > g.commit || g.hasDiverged {
		return
	}
	localTerm, err := g.log.Term(index)
	if err != nil { // The entry is truncated, and its term was at most that of the commit index.
		localTerm, _ = g.log.Term(g.commit)
		localTerm = min(localTerm, term)
	}
	if g.hasDiverged = localTerm != term; !g.hasDiverged {
		return
	}
	err = fmt.Errorf("%w: index=%d has term=%d here and term=%d on node_id=%d",
		ErrLogConflict, index, localTerm, term, kv.GetNodeID(leaderID))
	if g.host.config.DiscardsConflicts {
		g.host.logger.Warn("replacing the replica's state with a snapshot", "group_id", g.id, "cause", err)
		return
	}
	entries := DiscardedEntries{GroupID: g.id, Membership: g.membership, Term: localTerm, FirstIndex: index, LastIndex: g.commit}
	// The node stops in any case, and repeats the record when it next meets the conflict.
	_ = g.host.recordDiscard(Discard{Cause: DiscardLogConflict, PeerID: kv.GetNodeID(leaderID), Groups: []DiscardedEntries{entries}})
	g.checkError(fmt.Errorf("%w: keep this data directory, which may hold the only copy of acknowledged writes, and "+
		"start the node on an empty one", err))
}

// mayRevertTo reports whether a diverged replica may install checkpoint. It then drops only entries that the leader lacks:
// it either keeps its log, or gets every entry that was committed before the leader's term.
func (g *Group) mayRevertTo(checkpoint Checkpoint) bool {
	commitTerm, _ := g.log.Term(g.commit)
	return g.host.config.DiscardsConflicts &&
		(checkpoint.Term > commitTerm || g.containsEntry(checkpoint.Index, checkpoint.Term))
}

// HasDiverged reports whether a leader has contradicted a committed entry. Only SnapshotSink.Install may call it.
func (g *Group) HasDiverged() bool { return g.hasDiverged }

// ReplayUnappliedEntries passes the rest of the log, committed or not, to applier. Only SnapshotSink.Install may call it.
func (g *Group) ReplayUnappliedEntries(applier EntryApplier) error {
	return replayEntries(g.log, g.appliedIndex, g.lastIndex, applier)
}
