package multiraft

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// A follower that lacks applied entries receives them in rounds, each after it has acknowledged the previous one.
// Package raft would read and send the whole backlog in one turn, and a megabyte with every probe, which stalls the
// other groups of the leader's loop. See journal/catch-up.md.
const (
	// A round has catchUpChunkSize bytes, plus catchUpFactor times the entries that the leader appended during the
	// previous round, so the lag shrinks at any write rate and round trip.
	catchUpChunkSize = 128 << 10
	catchUpFactor    = 2

	// A node is catching up for catchUpHoldTicks after a restart, and after one of its voters was last told of a commit
	// index more than maxFollowerLag entries beyond its applied index.
	maxFollowerLag   = maxInflightAppends
	catchUpHoldTicks = 8
)

// catchUpRound is the part of its backlog that a follower may be sent now.
type catchUpRound struct {
	endIndex        uint64 // Exclusive.
	leaderLastIndex uint64 // When the round began.
	// isUnanswered makes further probes empty. The answer to one of those reveals whether the round was lost.
	isUnanswered bool
}

// Entries implements raft.Storage. Raft reads applied entries only for an append, and sends an empty append, or none,
// if it gets no entries. It asks again after each acknowledgement and heartbeat response.
func (s storage) Entries(low, high, maxSize uint64) ([]*raftpb.Entry, error) {
	g := s.group
	if firstIndex, _ := s.FirstIndex(); !g.isLeader() || low > g.appliedIndex || low < firstIndex {
		return s.GroupLog.Entries(low, high, maxSize)
	}
	if entries := g.loop.backlogReader.takeEntries(low, high); len(entries) > 0 {
		return entries, nil
	}
	for _, f := range g.leader.followers {
		if low == f.match+1 && !f.round.isUnanswered {
			f.startCatchUpRound(high)
			return f.getRoundEntries(low, high, catchUpChunkSize)
		}
	}
	for _, f := range g.leader.followers {
		if low > f.match+1 && low < f.round.endIndex {
			return f.getRoundEntries(low, high, maxSize)
		}
	}
	return nil, nil
}

// getRoundEntries returns no entries if they are only on disk. The loop's backlogReader then sends them later.
func (f *follower) getRoundEntries(low, high, maxSize uint64) ([]*raftpb.Entry, error) {
	g := f.group
	if g.log.IsCached(low) {
		return g.log.Entries(low, min(high, f.round.endIndex), maxSize)
	}
	g.loop.backlogReader.requestRead(f, low)
	return nil, nil
}

// startCatchUpRound starts a round whose first chunk is below high.
func (f *follower) startCatchUpRound(high uint64) {
	g, low, previous := f.group, f.match+1, f.round
	chunkEnd := low + uint64(g.log.CountEntries(low, high, catchUpChunkSize))
	f.round = catchUpRound{endIndex: chunkEnd, leaderLastIndex: g.lastIndex, isUnanswered: true}
	hasFault := func(other *follower) bool { return other != f && other.peer.getStatus() != 0 }
	if slices.ContainsFunc(g.leader.followers, hasFault) { // The quorum may depend on f.
		f.round.endIndex = g.lastIndex + 1
	} else if previous.endIndex == low {
		f.round.endIndex += catchUpFactor * (g.lastIndex - previous.leaderLastIndex)
	}
}

// catchUpTarget is the first commit index that a voter has received from the leader of term since the node started.
type catchUpTarget struct{ term, index uint64 }

// recordLeaderCommit notes how far a voter is behind the sender of m, an append or a heartbeat. Raft limits the commit
// index of a heartbeat to what the replica has acknowledged, so one to a voter has the leader's own in m.index.
func (g *Group) recordLeaderCommit(m *message) {
	commit := m.commit
	if m.kind == raftpb.MsgHeartbeat {
		commit = m.index
	} else if g.voters.selfMask == 0 {
		return
	}
	if commit != 0 && m.term > g.catchUpTarget.term {
		g.catchUpTarget = catchUpTarget{m.term, commit}
	}
	if commit > g.appliedIndex+maxFollowerLag && g.stateMachine != nil {
		g.loop.catchUpTicks.Store(catchUpHoldTicks)
	}
}

// hasCaughtUp reports whether the replica has applied its catchUpTarget, or is not known to be a voter.
func (g *Group) hasCaughtUp() bool {
	if g.isRetained {
		return true
	}
	if g.catchUpTarget.index == 0 || g.stateMachine == nil && g.leaderID == 0 {
		return g.voters.selfMask == 0 || g.isServing()
	}
	return g.appliedIndex >= g.catchUpTarget.index
}

// awaitCatchUp sets hasCaughtUp once every replica has caught up. A group that a pass adds may have been missed by it.
func (h *Host) awaitCatchUp() {
	_ = h.pollUntil(h.ctx, tickInterval, func() (bool, error) {
		if h.HasCaughtUp() || h.isCatchingUp() {
			return h.HasCaughtUp(), nil
		}
		addedGroupCount, hasCaughtUp := h.addedGroupCount.Load(), true
		err := h.visitGroups(func(g *Group) { hasCaughtUp = hasCaughtUp && g.hasCaughtUp() })
		h.hasCaughtUp.Store(hasCaughtUp && err == nil && h.addedGroupCount.Load() == addedGroupCount)
		return h.HasCaughtUp(), err
	})
}

// isCatchingUp reports whether the node has just restarted, or has a voter that is far behind its leader. Its loops
// then have long turns, so TransferLeadership to it waits.
func (h *Host) isCatchingUp() bool {
	return slices.ContainsFunc(h.loops, func(l *loop) bool { return l.catchUpTicks.Load() > 0 })
}

// HasCaughtUp reports whether the node has caught up once since its start, so that another node may stop.
func (h *Host) HasCaughtUp() bool { return h.hasCaughtUp.Load() }
