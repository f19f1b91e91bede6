package multiraft

import (
	"sync"
	"time"
)

// MaxProposalDelay bounds the wait of a deferred proposal.
const MaxProposalDelay = 20 * time.Millisecond

// deferredProposers lists the groups of one loop that may have deferred proposals. One timer flushes them all, so that their
// entries share a sync and a frame to each peer.
type deferredProposers struct {
	mutex  sync.Mutex
	groups []*Group // The timer runs while it is not empty.
}

// ProposeDeferred is Propose for a command that is not urgent. It shares the entry of the group's next Propose, unless
// FlushProposals is called or MaxProposalDelay passes first.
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
	for _, g := range d.groups {
		g.FlushProposals()
	}
	d.groups = resetSlice(d.groups)
}
