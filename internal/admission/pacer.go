package admission

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/perkv/perkv/internal/kv"
)

const (
	maxPacerWaiterCount = 2048
	// maxPacerWait is below the timeout of an attempt, so that no work starts for a caller that has retried.
	maxPacerWait = time.Second
	// maxPacerCredit is the unused time that a Pacer keeps. It compensates for timers that fire late.
	maxPacerCredit = 2 * time.Millisecond
	// One slot in fifoInterval goes to the longest waiter, whatever its rank, so that none starves.
	fifoInterval = 4
)

// ErrPacerFull reports work that a Pacer has not started. It is no sign of overload for work of normal priority.
var ErrPacerFull error = kv.NewQueueFullError(
	"the store's share for low-priority work is in use: lower the concurrency of the job, or allow it more time")

// Pacer runs units of low-priority work in a bounded number of slots, with pauses between them. A unit must be short,
// and must not wait for other requests while it holds a slot. A Pacer is safe for concurrent use, and has no goroutine.
type Pacer struct {
	mutex         sync.Mutex
	freeSlotCount int
	resumeTime    time.Time      // No unit starts before it.
	waiters       []*pacerWaiter // In the order of arrival.
	grantCount    int
	isTimerSet    bool
}

type pacerWaiter struct {
	rank    uint64
	granted chan struct{}
}

// NewPacer returns a Pacer that runs at most slotCount units at once.
func NewPacer(slotCount int) *Pacer { return &Pacer{freeSlotCount: slotCount} }

// AcquireSlot waits until a unit may start. Lower ranks start first. After a nil error the caller must call ReleaseSlot.
// The only error is ErrPacerFull, also if ctx ends.
func (p *Pacer) AcquireSlot(ctx context.Context, rank uint64) error {
	waiter, err := p.addWaiter(rank)
	if waiter == nil {
		return err
	}
	timer := time.NewTimer(maxPacerWait)
	defer timer.Stop()
	select {
	case <-waiter.granted:
		return nil
	case <-timer.C:
	case <-ctx.Done():
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	index := slices.Index(p.waiters, waiter)
	if index < 0 { // The grant preceded the mutex.
		return nil
	}
	p.waiters = slices.Delete(p.waiters, index, index+1)
	return ErrPacerFull
}

// addWaiter returns neither a waiter nor an error if it has taken a slot.
func (p *Pacer) addWaiter(rank uint64) (*pacerWaiter, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch {
	case len(p.waiters) == 0 && p.freeSlotCount > 0 && time.Until(p.resumeTime) <= 0:
		p.freeSlotCount--
		return nil, nil
	case len(p.waiters) == maxPacerWaiterCount:
		return nil, ErrPacerFull
	}
	waiter := &pacerWaiter{rank, make(chan struct{})}
	p.waiters = append(p.waiters, waiter)
	p.grantSlotsLocked()
	return waiter, nil
}

// ReleaseSlot ends a unit, and delays all later units by pause.
func (p *Pacer) ReleaseSlot(pause time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.freeSlotCount++
	if earliestTime := time.Now().Add(-maxPacerCredit); p.resumeTime.Before(earliestTime) {
		p.resumeTime = earliestTime
	}
	p.resumeTime = p.resumeTime.Add(pause)
	p.grantSlotsLocked()
}

func (p *Pacer) grantSlotsLocked() {
	for len(p.waiters) > 0 && p.freeSlotCount > 0 && !p.isTimerSet {
		if pause := time.Until(p.resumeTime); pause > 0 {
			p.isTimerSet = true
			time.AfterFunc(pause, p.finishPause)
			return
		}
		index := p.selectWaiterLocked()
		close(p.waiters[index].granted)
		p.waiters = slices.Delete(p.waiters, index, index+1)
		p.freeSlotCount--
	}
}

func (p *Pacer) finishPause() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isTimerSet = false
	p.grantSlotsLocked()
}

// selectWaiterLocked returns the index of the waiter that gets the next slot.
func (p *Pacer) selectWaiterLocked() (selectedIndex int) {
	if p.grantCount++; p.grantCount%fifoInterval == 0 {
		return 0
	}
	for index, waiter := range p.waiters {
		if waiter.rank < p.waiters[selectedIndex].rank {
			selectedIndex = index
		}
	}
	return selectedIndex
}
