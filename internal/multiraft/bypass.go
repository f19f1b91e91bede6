package multiraft

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// Nearly all input of a group extends the logs of a settled term by one entry, or acknowledges that. Package raft builds about ten
// messages and five Readys for it, in memory that is cold on a store with hundreds of groups. A replica therefore bypasses its RawNode
// for such input, and Group.raft is nil meanwhile. Any other input goes through ensureRaft, so elections, conflicts, flow control,
// snapshots and membership changes are all package raft's. See journal/entry-cpu.md.
//
// Invariants while Group.raft is nil:
//  1. The replica has a state machine, and leaderID is not 0.
//  2. term, vote, role and membership do not change, and no entry is replaced.
//  3. lastIndex and commit equal those of the log.

// ensureRaft ends a bypass, and returns the RawNode. It must not run while the entries of a bypass are applied.
func (g *Group) ensureRaft() *raft.RawNode {
	if g.raft == nil {
		g.applyBatches = nil // The RawNode supplies the unapplied entries again.
		if g.isLeader() {
			g.updateLeaderRaft()
		} else {
			g.rebuildFollowerRaft()
		}
		g.markDirty()
	}
	return g.raft
}

// raiseBypassCommit ignores an index below the current commit index.
func (g *Group) raiseBypassCommit(index uint64) {
	g.commit = max(g.commit, index)
	g.log.SetHardState(g.term, g.vote, g.commit)
}

// queueFromLog queues the committed entries up to endIndex, which the loop's sync syncNumber covers. It does nothing outside a
// bypass, or while a batch is still queued.
func (g *Group) queueFromLog(endIndex, syncNumber uint64) {
	if g.raft != nil || len(g.applyBatches) > 0 || endIndex <= g.appliedIndex {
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

// discardReady accepts a Ready that repeats what the bypass has written and sent. It keeps only the unapplied entries.
func (g *Group) discardReady() {
	for _, m := range g.raft.Ready().Messages {
		if m.GetType() == raftpb.MsgStorageApply {
			g.queueCommitted(m.Entries, m.Responses[0], g.appendSyncNumber)
		} else if count := len(m.Responses); count > 0 && m.Responses[count-1].GetType() == raftpb.MsgStorageAppendResp {
			_ = g.raft.Step(m.Responses[count-1])
		}
	}
}
