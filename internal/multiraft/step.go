package multiraft

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/perkv/perkv/internal/kv"
)

// A node whose disk is this far behind drops appends and vote requests, which bounds its memory.
const (
	maxPendingSyncCount = 50_000
)

func (l *loop) handleMessage(m *message) {
	if m.kind == msgLeaderQuery {
		l.answerLeaderQuery(m)
		return
	}
	if m.kind == msgSplitQuery {
		l.answerSplitQuery(m)
		return
	}
	isAppend := m.kind == raftpb.MsgApp
	pendingSyncCount := l.requestedSyncCount - l.completedSyncCount.Load()
	if (isAppend || m.kind == raftpb.MsgVote) &&
		(pendingSyncCount > maxPendingSyncCount || l.unsyncedSize > l.host.config.getMaxFollowerUnsyncedSize()) {
		return
	}
	mayCreate := isAppend || m.kind == raftpb.MsgHeartbeat || m.kind == raftpb.MsgVote || m.kind == raftpb.MsgPreVote
	if g := l.findReplica(m.groupID, m.to, mayCreate); g != nil {
		g.handleMessage(m)
	}
}

func (g *Group) handleMessage(m *message) {
	if m.kind == msgRemoved {
		g.removeAfterApply()
		return
	}
	g.skipForgottenTerms()
	if g.rejectRemovedSender(m) || !g.admitAfterRestart(m) {
		return
	}
	needsReply := true
	switch m.kind {
	case msgNotLeader:
		if m.from == g.leaderID && m.term == g.term {
			g.forgetLeader()
		}
		if m.reject {
			g.requestCommittedEntries(m.from)
			g.offerSnapshot(m)
		}
		return
	case msgCommitHint:
		g.applyCommitHint(m)
		return
	case msgSplitCommitted:
		g.raiseCommitIndex(m.index, m.logTerm)
		return
	case msgEntryQuery:
		g.sendCommittedEntries(m)
		return
	case msgCommittedEntries:
		g.appendCommittedEntries(m)
		return
	case msgCommitNotice:
		if m.index > max(g.lastIndex, g.receivedIndex) {
			return
		}
		m.kind, needsReply = raftpb.MsgApp, false
	case raftpb.MsgApp:
		if g.mayHaveForgottenVoters() || g.lacksDataForEntries(m) || !g.admitEntries(m) {
			return
		}
		g.receivedIndex = m.index + uint64(len(m.entries))
	case raftpb.MsgHeartbeat:
		// A leader sends a commit index only as far as this replica has acknowledged.
		if m.term >= g.term && m.commit > g.lastIndex {
			g.checkError(fmt.Errorf("%w: acknowledged_index=%d exceeds last_index=%d",
				ErrRolledBack, m.commit, g.lastIndex))
			return
		}
	case raftpb.MsgAppResp, raftpb.MsgHeartbeatResp:
		if m.term == g.term && m.index > g.lastIndex {
			return
		}
		g.recordResponse(m)
		needsReply = m.kind == raftpb.MsgHeartbeatResp || m.reject
	case raftpb.MsgPreVote:
		if g.stateMachine != nil && g.voters.selfMask == 0 {
			// The candidate has not learnt of this replica's demotion. If this log is the longer one, neither can win.
			g.sendCommitHint(m.from)
		}
		defer g.preemptOutdatedCandidate(m)
		if !g.admitPreVote(m) || g.isBelowVoteFloor(m.logTerm, m.index) || !g.syncSkippedTerms(m) {
			return
		}
	case raftpb.MsgVote:
		if g.isBelowVoteFloor(m.logTerm, m.index) {
			return
		}
	case raftpb.MsgTimeoutNow:
		if g.host.isResigning.Load() {
			return
		}
	}
	if m.kind == raftpb.MsgApp && !g.admitAppend(m) {
		return
	}
	if (m.kind == raftpb.MsgApp || m.kind == raftpb.MsgHeartbeat) && m.term >= g.term {
		g.election.leaderIncarnation = m.incarnation
		g.recordLeaderCommit(m)
	}
	switch {
	case g.raft == nil && g.isLeader() && m.kind == raftpb.MsgAppResp && m.term == g.term && !m.reject:
		g.commitAcknowledgedEntries()
	case !g.bypassLeaderMessage(m, needsReply):
		g.needsReply = g.needsReply || needsReply
		g.stepRaft(m)
	}
}

func (g *Group) sendCommitHint(to kv.ReplicaID) {
	hint := g.newMessage(msgCommitHint, to)
	hint.index, hint.logTerm = g.appliedIndex, g.appliedTerm
	g.loop.sendMessage(&hint)
}

// applyCommitHint raises the commit index of a replica without a leader.
func (g *Group) applyCommitHint(m *message) {
	if g.handleReady(); g.leaderID == 0 {
		g.raiseCommitIndex(m.index, m.logTerm)
	}
}

// raiseCommitIndex records that the entry with index and term is committed, if the log has it. Package raft offers no
// call for that, so the replica restarts as a follower without a leader.
func (g *Group) raiseCommitIndex(index, term uint64) {
	g.handleReady()
	if g.stateMachine != nil && index > g.commit && term <= g.term && g.containsEntry(index, term) {
		g.log.SetHardState(g.term, g.vote, index)
		g.restartRaft()
	}
}

func (g *Group) stepRaft(m *message) {
	node := g.ensureRaft()                 // It may reuse the memory of convertToRaft.
	_ = node.Step(g.loop.convertToRaft(m)) // The only error is for a response from a replica that is not a member.
	g.markDirty()
}

func (g *Group) newMessage(kind raftpb.MessageType, to kv.ReplicaID) message {
	return message{kind: kind, groupID: g.id, from: g.replicaID, to: to, term: g.term}
}

// rejectRemovedSender tells the sender of m if the applied membership proves its removal.
func (g *Group) rejectRemovedSender(m *message) bool {
	if slices.Contains(g.members, m.from) || !isRemovedFrom(g.membership, m.from) {
		return false
	}
	g.loop.sendMessage(new(g.newMessage(msgRemoved, m.from)))
	return true
}

func (g *Group) sendLeaderQuery(to kv.ReplicaID) {
	query := g.newMessage(msgLeaderQuery, to)
	query.commit, query.reject = g.commit, g.stateMachine == nil
	g.loop.sendMessage(&query)
}

func (l *loop) answerLeaderQuery(query *message) {
	g := l.groups[query.groupID]
	if g != nil && !g.isRemoved && g.rejectRemovedSender(query) {
		return
	}
	if g != nil && !g.isRemoved && !g.isLeader() && !query.reject && query.commit < g.appliedIndex {
		// The sender may have the only log that can win, but not know the membership under which it can.
		g.sendCommitHint(query.from)
	}
	if g != nil && g.isLeader() {
		f := g.findFollower(query.from)
		if f != nil && (query.term != g.term || query.commit < g.appliedIndex || query.reject) {
			f.requestHeartbeat()
		}
	} else if g != nil && !g.isRemoved && g.replicaID == query.to && g.hasOnlyItsLog() {
		g.requestOffer(query)
	} else if query.to>>32 != 0 {
		l.sendMessage(&message{
			kind: msgNotLeader, groupID: query.groupID, from: query.to, to: query.from, term: query.term,
		})
	}
}
