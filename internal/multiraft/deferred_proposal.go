package multiraft

import (
	"slices"
	"sync"
	"time"
)

const (
	// MaxProposalDelay bounds the wait of a deferred proposal on a node whose callers are bound by latency.
	MaxProposalDelay = 20 * time.Millisecond
	// A busy node waits for up to maxBusyDelayCount of these delays. With hundreds of ranges, each has only a few commands in that time.
	maxBusyDelayCount = 6
)

// deferredProposers lists the groups of one loop that may have deferred proposals. One timer flushes them all, so that their
// entries share a sync and a frame to each peer.
type deferredProposers struct {
	mutex  sync.Mutex
	groups []*Group // The timer runs while it is not empty.
}

// ProposeDeferred is Propose for a command that is not urgent. It shares the entry of the group's next Propose, unless
// FlushProposals is called or the delay passes first.
func (g *Group) ProposeDeferred(term uint64, data []byte, done func(error)) {
	g.queueProposal(term, data, done, true)
}

// FlushProposals ends the wait of the deferred proposals, and reports whether there were any.
func (g *Group) FlushProposals() bool {
	q := &g.queue
	q.mutex.Lock()
	if !q.isDeferred {
		q.mutex.Unlock()
		return false
	}
	q.isDeferred = false
	g.unlockAndSchedule()
	return true
}

func (d *deferredProposers) addGroup(g *Group) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.groups = append(d.groups, g)
	if len(d.groups) == 1 {
		time.AfterFunc(MaxProposalDelay, d.flushGroups)
	}
}

func (d *deferredProposers) flushGroups() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.groups = slices.DeleteFunc(d.groups, (*Group).finishDelay); len(d.groups) > 0 {
		time.AfterFunc(MaxProposalDelay, d.flushGroups)
	}
}

// finishDelay counts one MaxProposalDelay, and flushes the deferred proposals if they are due. It reports whether none remains.
func (g *Group) finishDelay() (isUnlisted bool) {
	q := &g.queue
	q.mutex.Lock()
	q.delayCount++
	q.isListed = q.isDeferred && q.delayCount < maxBusyDelayCount && g.host.inflightEntryCount.Load() > maxLatencyBoundEntryCount
	if isUnlisted = !q.isListed; isUnlisted && q.isDeferred {
		q.isDeferred = false
		g.unlockAndSchedule()
	} else {
		q.mutex.Unlock()
	}
	return isUnlisted
}
