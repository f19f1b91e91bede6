// Package reservation turns contention on a key into a queue. A writer reserves a key before it reads it, so that its
// prewrite finds no conflict.
//
// Invariants:
//  1. Reservations are advisory. They live in the memory of a leader and may vanish at any time; prewrite alone
//     enforces isolation. Readers never consult them.
//  2. Waiters are served in the order of their priorities, which a writer keeps across attempts, so none starves.
//     The groups and the rounds of a key wait only for the current holder and for each other, and then leave one turn to other writers.
//     The other turns alternate between interactive writers and batches of other homes while both wait.
//  3. A holder loses the key to any waiter after its TTL, and to an older waiter after a part of it. The oldest writer
//     therefore acquires all of its keys, which rules out deadlock. A Lease extends only the TTL.
//  4. A batch that holds a key other than its home key is asked to yield to an older writer at once, and its next
//     request for the key queues behind that writer.
package reservation

import (
	"cmp"
	"context"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/syncutil"
)

const (
	// MaxTTL bounds the time for which a dead holder delays a key.
	MaxTTL = 5 * time.Second
	// revocationDivisor selects the part of its TTL during which a holder is safe from older waiters. A revoked holder
	// wastes an attempt, and most holders finish within that time.
	revocationDivisor = 4
	// maxWaiterCount is below the transport's handler limit, so that waiters cannot exclude the holders' prewrites.
	maxWaiterCount  = 4096
	tableShardCount = 8192
	// maxShardQueueCount bounds the table to a million keys. A reservation beyond it is granted without a record.
	maxShardQueueCount = 128
	// manyCompetitorCount exceeds the other homes of a transfer between two entities with two hot keys each.
	manyCompetitorCount = 4
	// MaxSmallKeyCount is the size of the largest write set that commits without special protection from starvation.
	MaxSmallKeyCount = 16
)

// KeyHash identifies a key. Keys that collide share a queue, which costs only time.
type KeyHash uint64

// HashKey returns the hash of key.
func HashKey(key []byte) KeyHash { return KeyHash(xxhash.Sum64(key)) }

// Ticket describes a writer.
type Ticket struct {
	Owner    uint64 // Not 0.
	Priority kv.Timestamp
	TTL      time.Duration
	// IsHome marks a group of batches at its home key, or a round at its queued key. It goes to the front of the queue,
	// because it holds its other keys meanwhile and waits for nothing afterwards.
	IsHome bool
	// OutranksHome marks batches whose home key outranks this key. A group at this key does not revoke them: that would
	// abort their whole group, and waits in the order of the ranks form no cycle. Other older writers revoke them late.
	OutranksHome bool
	// IsInteractive marks a transaction, as opposed to batches.
	IsInteractive bool
	// Lease, if not nil, can extend the reservation beyond TTL, but not against older writers.
	Lease *Lease
	// HomeKey is nil for a transaction.
	HomeKey []byte
	// RequestYield, if not nil, is called with the HomeKey of a younger batch that holds the key. It must not block.
	RequestYield func(homeKey []byte)
	// IsRepeated marks a further call for one request. As the holder, it keeps its current priority and does not yield.
	IsRepeated bool
}

func compareTickets(a, b Ticket) int {
	return cmp.Or(cmp.Compare(a.Priority, b.Priority), cmp.Compare(a.Owner, b.Owner))
}

type waiter struct {
	Ticket
	done      chan struct{} // Closed when the waiter leaves its queue.
	isGranted bool
	// arrivedDuringHomeTurn is set if the holder had IsHome when the waiter arrived.
	arrivedDuringHomeTurn bool
}

// keyQueue exists while a key has a holder.
type keyQueue struct {
	hash      KeyHash
	next      *keyQueue // In the shard.
	holder    Ticket
	grantTime time.Time
	waiters   []*waiter     // In the order of compareTickets, after those with IsHome in the order of arrival.
	timer     *time.Timer   // Armed while there are waiters.
	released  chan struct{} // Created by CheckWrite, and closed when the holder changes.
	// isBatchTurn is set from the turn of an interactive writer until that of batches of another home.
	isBatchTurn bool
	// isYieldRequested is set from a call of RequestYield until the holder changes or repeats its request.
	isYieldRequested bool
}

// spareQueues holds removed queues that never had a waiter, so that no goroutine or timer refers to them.
var spareQueues syncutil.Pool[keyQueue]

// getRemainingTime returns the time until the holder has to give way.
func (q *keyQueue) getRemainingTime() time.Duration {
	ttl := q.holder.TTL
	isOlder := func(w *waiter) bool {
		return compareTickets(w.Ticket, q.holder) < 0 && (!w.IsHome || !q.holder.OutranksHome)
	}
	switch {
	case !slices.ContainsFunc(q.waiters[:min(len(q.waiters), q.countHomeWaiters()+1)], isOlder):
		if lease := q.holder.Lease; lease != nil {
			return max(ttl-time.Since(q.grantTime), min(lease.getRemainingTime(), ttl)) // The lease may end early.
		}
	case q.holder.OutranksHome:
		ttl -= ttl / revocationDivisor
	default:
		ttl /= revocationDivisor
	}
	return ttl - time.Since(q.grantTime)
}

// findPreemptingWaiter returns a waiter to which the holder has to yield, or nil.
func (q *keyQueue) findPreemptingWaiter() *waiter {
	if len(q.holder.HomeKey) == 0 || q.holder.IsHome {
		return nil
	}
	for _, w := range q.waiters {
		if isOlder := compareTickets(w.Ticket, q.holder) < 0; isOlder && w.RequestYield != nil {
			return w
		} else if !isOlder && !w.IsHome {
			break
		}
	}
	return nil
}

// countHomeWaiters returns the number of waiters with IsHome, which precede the others.
func (q *keyQueue) countHomeWaiters() (count int) {
	for count < len(q.waiters) && q.waiters[count].IsHome {
		count++
	}
	return count
}

func (q *keyQueue) insertWaiter(w *waiter) {
	index := sort.Search(len(q.waiters), func(i int) bool {
		return !q.waiters[i].IsHome && (w.IsHome || compareTickets(q.waiters[i].Ticket, w.Ticket) > 0)
	})
	q.waiters = slices.Insert(q.waiters, index, w)
}

// removeWaiters ends the waits of owner.
func (q *keyQueue) removeWaiters(owner uint64, isGranted bool) {
	q.waiters = slices.DeleteFunc(q.waiters, func(w *waiter) bool {
		if w.Owner == owner {
			w.isGranted = isGranted
			close(w.done)
		}
		return w.Owner == owner
	})
}

// tableShard lists its queues. Shards are so many that a list is short, and a look-up of a free key reads one cache
// line, where a map would read four.
type tableShard struct {
	mutex      sync.Mutex
	first      *keyQueue
	queueCount int
}

// findLink returns the pointer to the queue of hash, or the nil pointer that ends the list.
func (s *tableShard) findLink(hash KeyHash) **keyQueue {
	link := &s.first
	for *link != nil && (*link).hash != hash {
		link = &(*link).next
	}
	return link
}

// Table holds the reservations of one store. Its zero value is empty. It is safe for concurrent use.
type Table struct {
	shards      [tableShardCount]tableShard
	waiterCount atomic.Int32
	leases      sync.Map // From owner to *Lease.
}

func (t *Table) lockShard(hash KeyHash) *tableShard {
	shard := &t.shards[hash%tableShardCount]
	shard.mutex.Lock()
	return shard
}

// TryAcquire reserves the key, or restarts the TTL of ticket's reservation, unless another writer holds it.
func (t *Table) TryAcquire(hash KeyHash, ticket Ticket) bool {
	shard := t.lockShard(hash)
	defer shard.mutex.Unlock()
	return shard.tryAcquire(hash, ticket)
}

func (s *tableShard) tryAcquire(hash KeyHash, ticket Ticket) bool {
	queue := *s.findLink(hash)
	switch {
	case queue == nil && s.queueCount >= maxShardQueueCount:
	case queue == nil:
		s.queueCount++
		queue = spareQueues.Get()
		*queue = keyQueue{hash: hash, next: s.first, holder: ticket, grantTime: time.Now()}
		s.first = queue
	case ticket.Lease != nil && queue.holder.Lease == ticket.Lease: // A new grant time would hold off older writers.
	case queue.holder.Owner == ticket.Owner && ticket.IsRepeated:
		ticket.Priority = queue.holder.Priority
		queue.holder, queue.grantTime = ticket, time.Now()
	case queue.holder.Owner == ticket.Owner, len(queue.waiters) == 0 && queue.getRemainingTime() <= 0:
		queue.holder, queue.grantTime, queue.isYieldRequested = ticket, time.Now(), false
		if queue.findPreemptingWaiter() != nil {
			s.replaceHolder(hash, queue)
			s.updateQueue(hash)
			return false
		}
	default:
		return false
	}
	return true
}

// Acquire is TryAcquire with a wait, which ends without a reservation at deadline, when ctx ends, or when the owner
// calls Release. The only error is CODE_OVERLOADED.
func (t *Table) Acquire(
	ctx context.Context, hash KeyHash, ticket Ticket, deadline time.Time,
) (isGranted bool, err error) {
	defer t.waiterCount.Add(-1)
	if t.waiterCount.Add(1) > maxWaiterCount {
		return false, kv.NewQueueFullError(
			"too many writers wait for contended keys: the limit is %d: retry later", maxWaiterCount)
	}
	shard := t.lockShard(hash)
	if shard.tryAcquire(hash, ticket) {
		shard.mutex.Unlock()
		return true, nil
	}
	queue, entry := *shard.findLink(hash), &waiter{Ticket: ticket, done: make(chan struct{})}
	entry.arrivedDuringHomeTurn = queue.holder.IsHome
	queue.insertWaiter(entry)
	shard.updateQueue(hash)
	shard.mutex.Unlock()

	timer := time.NewTimer(time.Until(deadline))
	defer timer.Stop()
	select {
	case <-entry.done:
		return entry.isGranted, nil
	case <-timer.C:
	case <-ctx.Done():
	}
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	queue.waiters = slices.DeleteFunc(queue.waiters, func(w *waiter) bool { return w == entry })
	shard.updateQueue(hash)
	return entry.isGranted, nil
}

// UpdatePriority changes the priority of owner, and reports whether it holds or waits for the key.
func (t *Table) UpdatePriority(hash KeyHash, owner uint64, priority kv.Timestamp) bool {
	shard := t.lockShard(hash)
	defer shard.mutex.Unlock()
	queue := *shard.findLink(hash)
	if queue == nil {
		return false
	}
	switch index := slices.IndexFunc(queue.waiters, func(w *waiter) bool { return w.Owner == owner }); {
	case queue.holder.Owner == owner:
		queue.holder.Priority = priority
	case index >= 0:
		entry := queue.waiters[index]
		entry.Priority, queue.waiters = priority, slices.Delete(queue.waiters, index, index+1)
		queue.insertWaiter(entry)
	default:
		return false
	}
	shard.updateQueue(hash)
	return true
}

// updateQueue passes the key on if the holder's time is over, asks it to yield if it has to, and schedules the next such check.
func (s *tableShard) updateQueue(hash KeyHash) {
	queue := *s.findLink(hash)
	if queue == nil {
		return
	}
	if queue.getRemainingTime() <= 0 {
		s.replaceHolder(hash, queue)
	}
	if w := queue.findPreemptingWaiter(); w != nil && !queue.isYieldRequested {
		queue.isYieldRequested = true
		w.RequestYield(queue.holder.HomeKey)
	}
	switch {
	case len(queue.waiters) == 0:
		if queue.timer != nil {
			queue.timer.Stop()
		}
	case queue.timer != nil:
		queue.timer.Reset(queue.getRemainingTime())
	default:
		queue.timer = time.AfterFunc(queue.getRemainingTime(), func() {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			s.updateQueue(hash)
		})
	}
}

// selectHolder returns the waiter whose turn is next. One turn serves one transaction but any number of batches, so an
// overload of transactions must not delay batches by its whole queue. The groups and the rounds of the key must not pass it
// only between themselves either.
func (q *keyQueue) selectHolder() Ticket {
	first, others := q.waiters[0], q.waiters[q.countHomeWaiters():]
	if first.IsHome && (len(others) == 0 || !q.holder.IsHome || !first.arrivedDuringHomeTurn) {
		return first.Ticket
	}
	next := others[0]
	if next.IsInteractive && q.isBatchTurn {
		next = others[max(slices.IndexFunc(others, func(w *waiter) bool { return !w.IsInteractive }), 0)]
	}
	q.isBatchTurn = next.IsInteractive
	return next.Ticket
}

// replaceHolder grants the key to the next waiter, or removes queue if there is none.
func (s *tableShard) replaceHolder(hash KeyHash, queue *keyQueue) {
	if queue.released != nil {
		close(queue.released)
		queue.released = nil
	}
	if len(queue.waiters) == 0 {
		*s.findLink(hash) = queue.next
		s.queueCount--
		return
	}
	queue.holder, queue.grantTime, queue.isYieldRequested = queue.selectHolder(), time.Now(), false
	queue.removeWaiters(queue.holder.Owner, true)
}

// Release ends the reservation and the waits of owner on the key, if there are any.
func (t *Table) Release(hash KeyHash, owner uint64) {
	shard := t.lockShard(hash)
	defer shard.mutex.Unlock()
	queue := *shard.findLink(hash)
	if queue == nil {
		return
	}
	if queue.holder.Owner == owner {
		if shard.replaceHolder(hash, queue); queue.waiters == nil {
			spareQueues.Put(queue)
			return
		}
	} else {
		queue.removeWaiters(owner, false)
	}
	if queue.timer != nil {
		shard.updateQueue(hash)
	}
}

// Competitors describes the batches of other owners that hold or wait for a key. Each home has one ticket for all of its batches.
type Competitors struct {
	Priority kv.Timestamp // Of the oldest, or 0.
	AreMany  bool         // There are at least manyCompetitorCount tickets.
}

// FindCompetitors returns the Competitors of owner for the key.
func (t *Table) FindCompetitors(hash KeyHash, owner uint64) (competitors Competitors) {
	shard := t.lockShard(hash)
	defer shard.mutex.Unlock()
	ticketCount := 0
	addTicket := func(ticket *Ticket) {
		if ticket.IsInteractive || ticket.Owner == owner {
			return
		}
		if ticketCount++; competitors.Priority == 0 || ticket.Priority < competitors.Priority {
			competitors.Priority = ticket.Priority
		}
		competitors.AreMany = ticketCount >= manyCompetitorCount
	}
	if queue := *shard.findLink(hash); queue != nil {
		addTicket(&queue.holder)
		for _, w := range queue.waiters {
			if addTicket(&w.Ticket); !w.IsHome && competitors.AreMany { // The remaining waiters are younger.
				break
			}
		}
	}
	return competitors
}

// IsHolder reports whether owner holds the key.
func (t *Table) IsHolder(hash KeyHash, owner uint64) bool {
	shard := t.lockShard(hash)
	defer shard.mutex.Unlock()
	queue := *shard.findLink(hash)
	return queue != nil && queue.holder.Owner == owner
}

// CheckWrite reports whether a writer other than owner holds the key. If no writer waits behind that holder, released
// is closed once the holder is gone; otherwise it is nil.
func (t *Table) CheckWrite(hash KeyHash, owner uint64) (isReserved bool, released <-chan struct{}) {
	shard := t.lockShard(hash)
	defer shard.mutex.Unlock()
	queue := *shard.findLink(hash)
	switch {
	case queue == nil || queue.holder.Owner == owner:
		return false, nil
	case len(queue.waiters) > 0:
		return true, nil
	case queue.getRemainingTime() <= 0:
		return false, nil
	case queue.released == nil:
		queue.released = make(chan struct{})
	}
	return true, queue.released
}

// RemoveExpired frees the memory of the expired reservations that no writer has met.
func (t *Table) RemoveExpired() {
	t.removeExpiredLeases()
	for index := range t.shards {
		shard := &t.shards[index]
		shard.mutex.Lock()
		for link := &shard.first; *link != nil; {
			if queue := *link; len(queue.waiters) == 0 && queue.getRemainingTime() <= 0 {
				*link = queue.next
				shard.queueCount--
			} else {
				link = &queue.next
			}
		}
		shard.mutex.Unlock()
	}
}
