package multiraft

import (
	"bytes"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// A leader bypasses its RawNode while every follower keeps up. It appends and sends each entry, and commits what a quorum has
// acknowledged. The RawNode learns of many entries and their acknowledgements at once, and must arrive at the same commit index.
//
// Invariants of a leader's bypass:
//  1. Every entry above commit has the current term, and none above appliedIndex is a membership change.
//  2. The log is not truncated, so it still has the RawNode's last entry.
const (
	maxBypassEntryCount = 256
	// maxBypassLag bounds a follower's unacknowledged entries. They count toward maxInflightAppends after the bypass, but not toward
	// maxInflightAppendSize, so their size is bounded too.
	maxBypassLag       = maxInflightAppends / 2
	maxBypassEntrySize = 16 << 10
)

// leaderBypass is the part of a leaderState that lasts for one bypass.
type leaderBypass struct {
	raft       *raft.RawNode
	entryCount int // The entries at the end of the log that raft lacks.
}

// getLowestMatch returns the last index that every follower has acknowledged.
func (g *Group) getLowestMatch() uint64 {
	index := g.lastIndex
	for _, f := range g.leader.followers {
		index = min(index, f.match)
	}
	return index
}

func (g *Group) isAnyFollowerLagging() bool { return g.lastIndex-g.getLowestMatch() >= maxBypassLag }

// startLeaderBypass does nothing unless the replica leads and the RawNode has nothing to do. The caller has handled any Ready.
func (g *Group) startLeaderBypass() {
	state := g.leader
	if !g.isServing() || g.appliedIndex != g.commit || state.changeIndex > g.appliedIndex || state.transferTarget != nil ||
		g.voters.selfMask == 0 || g.isExcluded || g.isAnyFollowerLagging() {
		return
	}
	isReplicating := true
	g.raft.WithProgress(func(replicaID uint64, _ raft.ProgressType, progress tracker.Progress) {
		if f := g.findFollower(replicaID); f != nil {
			isReplicating = isReplicating && progress.State == tracker.StateReplicate && !progress.IsPaused() &&
				progress.Match == f.match && progress.Next == g.lastIndex+1
		}
	})
	if isReplicating {
		state.bypass, g.raft = leaderBypass{raft: g.raft}, nil
	}
}

// bypassProposal appends a copy of data as a normal entry, sends that and returns true, or does nothing and returns false.
func (g *Group) bypassProposal(data []byte) bool {
	state := g.leader
	if g.raft != nil || state.bypass.entryCount == maxBypassEntryCount || len(data) > maxBypassEntrySize || g.isAnyFollowerLagging() {
		return false
	}
	previousIndex := g.lastIndex
	entries := append(g.loop.proposedEntries[:0], newEntry(g.term, previousIndex+1, raftpb.EntryNormal, bytes.Clone(data)))
	g.appendEntries(entries)
	state.bypass.entryCount++
	g.acknowledgeAfterSync(g.term, g.lastIndex)
	for _, f := range state.followers {
		m := g.newMessage(raftpb.MsgApp, f.replicaID)
		m.index, m.logTerm, m.commit, m.entries = previousIndex, g.term, g.commit, entries
		g.sendRaftMessage(&m, true)
	}
	clear(entries)
	return true
}

// commitAcknowledgedEntries raises the commit index to the highest index that a quorum has synced.
func (g *Group) commitAcknowledgedEntries() {
	state := g.leader
	commitIfReplicated := func(index uint64) {
		if index <= g.commit {
			return
		}
		mask := g.selectFollowers(g.voters, func(f *follower) bool { return f.match >= index })
		if state.syncedIndex >= index {
			mask |= g.voters.selfMask
		}
		if g.voters.hasQuorum(mask) {
			g.raiseBypassCommit(index)
			g.markDirty()
		}
	}
	commitIfReplicated(state.syncedIndex)
	for _, f := range state.followers {
		commitIfReplicated(f.match)
	}
}

// updateLeaderRaft steps the proposals and acknowledgements of the bypass, and discards the output, which the bypass has produced.
// The entries of the proposal are placeholders: once it has stored them, the RawNode reads the real ones from the log.
func (g *Group) updateLeaderRaft() {
	state := g.leader
	g.raft = state.bypass.raft
	// Flow control counts appends, so each unacknowledged entry gets its own proposal.
	placeholders, unacknowledgedCount := slices.Repeat([]*raftpb.Entry{{}}, state.bypass.entryCount), int(g.lastIndex-g.getLowestMatch())
	for len(placeholders) > 0 {
		count := max(len(placeholders)-unacknowledgedCount, 1)
		if err := g.raft.Step(g.loop.convertToRaft(&message{kind: raftpb.MsgProp, from: g.replicaID, entries: placeholders[:count]})); err != nil {
			panic(fmt.Sprintf("group_id=%d: raft refused the entries of a bypass: %v", g.id, err))
		}
		placeholders = placeholders[count:]
	}
	state.bypass = leaderBypass{}
	g.stepAcknowledgement(g.replicaID, state.syncedIndex)
	for _, f := range state.followers {
		g.stepAcknowledgement(f.replicaID, f.match)
	}
	if commit := g.raft.BasicStatus().GetCommit(); commit != g.commit {
		panic(fmt.Sprintf("group_id=%d: a bypass reached commit=%d: expected raft's commit=%d", g.id, g.commit, commit))
	}
	_ = g.raft.Step(&raftpb.Message{
		Type: raftpb.MsgStorageApplyResp.Enum(), From: new(raft.LocalApplyThread), Entries: []*raftpb.Entry{{Index: new(g.appliedIndex)}},
	})
	g.discardReady()
}

func (g *Group) stepAcknowledgement(from, index uint64) {
	g.stepRaft(&message{kind: raftpb.MsgAppResp, from: from, to: g.replicaID, term: g.term, index: index})
}
