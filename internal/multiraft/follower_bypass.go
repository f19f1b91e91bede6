package multiraft

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// Nearly every message of a follower comes from its leader and extends its log or raises its commit index. Package raft builds
// five messages and a Ready to do that, in memory that is cold on a store with hundreds of groups. A follower therefore handles
// such messages itself, and has no RawNode meanwhile. Any other input, and a committed membership change, rebuilds the RawNode
// from the log. See journal/entry-cpu.md.
//
// Invariants while Group.raft is nil:
//  1. The replica is a follower of leaderID, and has a state machine.
//  2. term, vote and membership do not change, and no entry is replaced.
//  3. lastIndex and commit equal those of the log, so the log and leaderID are the whole Raft state.

// bypassRaft handles m as package raft would and returns true, or does nothing and returns false.
func (g *Group) bypassRaft(m *message, needsReply bool) bool {
	if !g.isRoutineMessage(m) || g.raft != nil && (g.appliedIndex != g.commit || g.raft.HasReady()) {
		return false
	}
	g.raft = nil
	previousIndex, previousSyncNumber := g.lastIndex, g.appendSyncNumber
	if m.kind == raftpb.MsgHeartbeat {
		g.setCommitIndex(m.commit)
		response := g.newMessage(raftpb.MsgHeartbeatResp, m.from)
		response.commit = g.commit
		g.loop.sendMessage(&response)
	} else {
		endIndex := m.index + uint64(len(m.entries))
		g.setCommitIndex(min(m.commit, endIndex)) // The log writes it with the entries, not before them.
		g.appendEntries(m.entries)
		g.recordFollowedEntries(m.entries)
		if needsReply {
			acknowledgement := g.newMessage(raftpb.MsgAppResp, m.from)
			acknowledgement.index = endIndex
			g.loop.sendAfterSync(&acknowledgement)
		}
	}
	g.queueFromLog(min(g.commit, previousIndex), previousSyncNumber)
	g.markDirty()
	return true
}

// isRoutineMessage reports whether m is a heartbeat of the current leader, or an append of that leader that matches the log and
// replaces no entry.
func (g *Group) isRoutineMessage(m *message) bool {
	if g.role != raft.StateFollower || m.term != g.term || m.from != g.leaderID || g.stateMachine == nil || g.isExcluded || g.hasDiverged {
		return false
	}
	if m.kind != raftpb.MsgApp {
		return m.kind == raftpb.MsgHeartbeat
	}
	return m.index >= g.commit && (len(m.entries) == 0 || m.index == g.lastIndex) && g.containsEntry(m.index, m.logTerm)
}

// setCommitIndex ignores an index below the current one.
func (g *Group) setCommitIndex(index uint64) {
	g.commit = max(g.commit, index)
	g.log.SetHardState(g.term, g.vote, g.commit)
}

// queueFromLog queues committed entries up to endIndex, which the loop's sync syncNumber covers, unless a batch is still queued.
// Group.raft must be nil.
func (g *Group) queueFromLog(endIndex, syncNumber uint64) {
	if len(g.applyBatches) > 0 || endIndex <= g.appliedIndex {
		return
	}
	entries, err := g.log.Entries(g.appliedIndex+1, endIndex+1, maxApplySize)
	switch {
	case !g.checkError(err):
	case slices.ContainsFunc(entries, isMembershipChange):
		g.ensureRaft()
	default:
		g.queueCommitted(entries, nil, syncNumber)
	}
}

// ensureRaft returns the RawNode, and first rebuilds it if the replica has bypassed it. It must not run while a batch is applied.
func (g *Group) ensureRaft() *raft.RawNode {
	if g.raft != nil {
		return g.raft
	}
	g.raft, g.applyBatches = g.newRawNode(), nil
	// Only a message can name the leader to a RawNode. The Ready that reports it has nothing new but the unapplied entries.
	g.stepRaft(g.loop.convertToRaft(&message{kind: raftpb.MsgHeartbeat, from: g.leaderID, to: g.replicaID, term: g.term}))
	for _, m := range g.raft.Ready().Messages {
		if m.GetType() == raftpb.MsgStorageApply {
			g.queueCommitted(m.Entries, m.Responses[0], g.appendSyncNumber)
		}
	}
	return g.raft
}
