package multiraft

import (
	"slices"
	"time"
)

// A leader sends new entries at once only to its eager followers, which form a quorum with it. It merges the appends for each
// other follower, a lazy one, and defers them. To Raft that is a delay of the network, so safety does not depend on it.
// See journal/eager-followers.md.
//
// A deferred append leaves with the next flush of its outbox that extendDeferral does not skip, or earlier:
//   - when one of its entries is overdue for its commit, because an eager follower or the leader's own sync is late;
//   - before any message that depends on it or that it could contradict: another append, a commit index update, a step-down;
//   - when it reaches maxDeferredEntryCount or maxDeferredSize.
const (
	maxDeferredEntryCount = maxInflightAppends / 4
	maxDeferredSize       = catchUpChunkSize

	// See extendDeferral. With flushInterval and a round trip it stays below a tick, after which a follower counts as stuck.
	maxCommittedDeferral = 50 * time.Millisecond

	// See isLatencyBound.
	maxLatencyBoundEntryCount = 12
	latencyBoundSyncDivisor   = 10
)

// deferredAppend is the part of a follower that merges its appends.
type deferredAppend struct {
	message      message   // It has entries only while it is deferred.
	size         int64     // Of the data of message.entries.
	startTime    time.Time // When the first of message.entries was deferred.
	flushedIndex uint64    // The follower's sentIndex at the previous flush of its outbox.

	// overdueIndex, if not 0, is an entry that the eager followers were sent at least minFallbackDelay before this one. Those
	// that lack it when this follower acknowledges it are demoted.
	overdueIndex uint64
}

// commitDeadline is the time at which follower is sent its deferred append, unless the entry at index is committed by then.
type commitDeadline struct {
	follower *follower
	index    uint64
	time     time.Time
}

// getDeferredCount returns the number of entries that f lacks because the leader withholds them.
func (f *follower) getDeferredCount() uint64 { return uint64(len(f.deferred.message.entries)) }

// mayBeEager reports whether the leader can expect a prompt acknowledgement of a new entry from f.
func (f *follower) mayBeEager() bool {
	return f.isCaughtUp() && f.sentIndex >= f.group.appliedIndex && f.peer.getStatus() == 0 && f.peer.getDiskState() < DiskCritical
}

// isLatencyBound reports whether the node has so few entries in flight that it serves few callers or contended keys, and syncs
// are a notable part of a commit. Those callers gain more from the fastest quorum of all disks than from saved messages.
func (f *follower) isLatencyBound() bool {
	h := f.group.host
	return h.inflightEntryCount.Load() <= maxLatencyBoundEntryCount && f.group.loop.pacer.proposalInterval == 0 && !h.config.PrefersLazyFollowers &&
		latencyBoundSyncDivisor*h.getSyncLatency() > f.outbox.appendLatency
}

// findFallbackDelay reports whether f is lazy, and if so how long a commit may take before f is sent the entry as well.
func (f *follower) findFallbackDelay() (delay time.Duration, isLazy bool) {
	g := f.group
	if f.match == 0 || f.peer.getDiskState() >= DiskCritical || g.leader.transferTarget != nil ||
		g.leader.changeIndex > g.appliedIndex || isJoint(g.membership) || f.isLatencyBound() {
		return 0, false
	}
	rank, eagerMask, eagerLatency := f.peer.getRank(), g.voters.selfMask, time.Duration(0)
	eagerMask |= g.selectFollowers(g.voters, func(other *follower) bool {
		isEager := other != f && other.peer.getRank() < rank && other.mayBeEager()
		if isEager {
			eagerLatency = max(eagerLatency, other.outbox.appendLatency)
		}
		return isEager
	})
	delay = getFallbackDelay(min(eagerLatency, f.outbox.appendLatency))
	if g.host.getSyncLatency() >= delay {
		eagerMask &^= g.voters.selfMask
	}
	return delay, g.voters.hasQuorum(eagerMask)
}

// sendAppend sends or defers m, which may have no entries. It does not keep m or its slice of entries.
func (f *follower) sendAppend(m *message) {
	l, d, size := f.group.loop, &f.deferred, sumEntrySizes(m.entries)
	f.sentIndex = m.index + uint64(len(m.entries))
	fallbackDelay, isLazy := f.findFallbackDelay()
	mayDefer := len(m.entries) > 0 && m.index >= f.group.appliedIndex
	if !mayDefer || m.index != d.message.index+f.getDeferredCount() || d.size+size > maxDeferredSize {
		f.sendDeferredAppend()
	}
	if len(d.message.entries) == 0 {
		if !mayDefer || !isLazy || size > maxDeferredSize {
			f.sendMessage(m)
			return
		}
		entries := d.message.entries
		d.message, d.startTime = *m, l.now
		d.message.entries = entries
	}
	d.message.entries, d.size = append(d.message.entries, m.entries...), d.size+size
	if !isLazy || len(d.message.entries) >= maxDeferredEntryCount {
		f.sendDeferredAppend()
		return
	}
	l.deferOutput(f)
	deadline := commitDeadline{f, f.sentIndex, l.now.Add(fallbackDelay)}
	if len(l.commitDeadlines) == 0 || deadline.time.Before(l.firstCommitDeadline) {
		l.firstCommitDeadline = deadline.time
	}
	l.commitDeadlines = append(l.commitDeadlines, deadline)
}

// extendDeferral reports whether a flush of the outbox skips the deferred append of f, so that it merges further entries. A
// range of a store with hundreds gets an entry less often than the outbox is flushed. The flush does send an entry that has
// been uncommitted since the previous one, which bounds the delay that a late eager follower causes.
func (f *follower) extendDeferral(now time.Time) bool {
	g, d := f.group, &f.deferred
	if len(d.message.entries) == 0 || now.Sub(d.startTime) >= maxCommittedDeferral || !g.loop.pacer.isBusy {
		return false
	}
	isCommitLate := g.commit < d.flushedIndex
	d.flushedIndex = f.sentIndex
	return !isCommitLate
}

// sendMessage sends an append or a commit index update.
func (f *follower) sendMessage(m *message) {
	f.sentCommit, f.sendTime = m.commit, f.group.loop.now
	if len(m.entries) > 0 && f.timedIndex <= f.match {
		f.timedIndex, f.timedSendTime = m.index+uint64(len(m.entries)), f.sendTime
	}
	m.reject = len(m.entries) > 0 && m.commit > m.index && f.isOptional() // See admitEntries.
	f.group.loop.sendMessage(m)
}

// sendDeferredAppend does nothing unless f has a deferred append, which implies that the leader's term has not ended.
func (f *follower) sendDeferredAppend() {
	g, d := f.group, &f.deferred
	if len(d.message.entries) == 0 {
		return
	}
	if d.overdueIndex == 0 && g.loop.now.Sub(d.startTime) >= minFallbackDelay {
		d.overdueIndex = d.message.index + 1
	}
	d.message.commit = g.appliedIndex // Invariant 3.
	f.sendMessage(&d.message)
	d.message.entries, d.size = resetSlice(d.message.entries), 0
}

func (s *leaderState) sendDeferredAppends() {
	for _, f := range s.followers {
		f.sendDeferredAppend()
	}
}

// recordAcknowledgement raises f.match to index.
func (f *follower) recordAcknowledgement(index uint64) {
	if box := f.outbox; f.match < f.timedIndex && index >= f.timedIndex {
		// The bound keeps one stall from postponing the fallback during the next.
		latency := min(f.group.loop.now.Sub(f.timedSendTime), getFallbackDelay(box.appendLatency))
		box.appendLatency += (latency - box.appendLatency) / 8
	}
	f.match, f.round.isUnanswered = index, false
	f.demoteOvertakenPeers()
	if g := f.group; index > g.commit {
		g.loop.requestSyncWakeup(g.appendSyncNumber)
	}
}

func (f *follower) demoteOvertakenPeers() {
	index := f.deferred.overdueIndex
	if index == 0 || f.match < index {
		return
	}
	f.deferred.overdueIndex = 0
	for _, other := range f.group.leader.followers {
		if other.match < index && other.sentIndex-other.getDeferredCount() >= index && other.deferred.overdueIndex == 0 &&
			other.mayBeEager() && other.peer.getRank() < f.peer.getRank() {
			other.peer.demoteBelow(f.peer)
		}
	}
}

// sendOverdueAppends sends the deferred appends whose commitDeadline has passed, and schedules a turn for the next deadline.
func (l *loop) sendOverdueAppends() {
	if len(l.commitDeadlines) > 0 && !l.now.Before(l.firstCommitDeadline) {
		l.expireCommitDeadlines()
	}
	if len(l.commitDeadlines) > 0 {
		l.scheduleTurn(l.firstCommitDeadline)
	}
}

// expireCommitDeadlines removes the deadlines that are met or have passed, and updates firstCommitDeadline.
func (l *loop) expireCommitDeadlines() {
	l.firstCommitDeadline = time.Time{}
	l.commitDeadlines = slices.DeleteFunc(l.commitDeadlines, func(deadline commitDeadline) bool {
		f := deadline.follower
		m := &f.deferred.message
		switch {
		case f.group.commit >= deadline.index, len(m.entries) == 0, m.index >= deadline.index:
		case l.now.Before(deadline.time):
			if l.firstCommitDeadline.IsZero() || deadline.time.Before(l.firstCommitDeadline) {
				l.firstCommitDeadline = deadline.time
			}
			return false
		default:
			f.sendDeferredAppend()
			f.deferred.overdueIndex = deadline.index
			l.host.metrics.fallbackCount.Inc()
		}
		return true
	})
}

// sendCommitIndex tells f at once that the entry with index and term is committed.
func (f *follower) sendCommitIndex(index, term uint64) {
	f.sendDeferredAppend()
	update := f.group.newMessage(msgCommitNotice, f.replicaID)
	update.index, update.logTerm, update.commit = index, term, index
	f.sendMessage(&update)
}

// AnnounceCommitIndex makes a leader tell its followers now, instead of after commitUpdateDelay, what it has applied. It is for a
// caller that waits until every replica has applied its command.
func (g *Group) AnnounceCommitIndex() {
	g.loop.postTask(func() {
		if !g.isLeader() {
			return
		}
		for _, f := range g.leader.followers {
			if f.peer.isReachable() {
				f.sendCommitIndex(g.appliedIndex, g.appliedTerm)
			}
		}
	})
}
