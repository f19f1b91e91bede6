package store

import (
	"bytes"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"github.com/perkv/perkv/internal/mvcc"
)

// latchTable serializes the writes of one replica by key hash. A request enqueues behind the newest holder of each of
// its keys in one critical section, so requests are served in arrival order and cannot deadlock.
type latchTable struct {
	mutex  sync.Mutex
	newest map[uint64]*latchGuard
}

// latchGuard is one request's position in the queues of its keys.
type latchGuard struct {
	hashes       []uint64
	inlineHashes [4]uint64
	released     chan struct{} // Created by the first successor.
	flush        func()        // If not nil, it ends a delay of the holder. It is called under the table's mutex.
	// proposed is set once the holder, a round, lets the next round share the latch of its queued key.
	proposed atomic.Pointer[proposedRound]
	// sharedRelease is the released of the round whose latch this one shares, or nil.
	sharedRelease chan struct{}
}

func newLatchGuard(keys [][]byte) *latchGuard {
	guard := new(latchGuard)
	guard.hashes = slices.Grow(guard.inlineHashes[:0], len(keys))
	for _, key := range keys {
		guard.hashes = append(guard.hashes, xxhash.Sum64(key))
	}
	return guard
}

func (t *latchTable) lockTable() {
	t.mutex.Lock()
	if t.newest == nil {
		t.newest = make(map[uint64]*latchGuard)
	}
}

// watchRelease returns a channel that releaseLatches closes. The caller holds the table's mutex.
func (g *latchGuard) watchRelease() chan struct{} {
	if g.released == nil {
		g.released = make(chan struct{})
		if g.flush != nil {
			g.flush()
		}
	}
	return g.released
}

// acquireLatches returns once no earlier request holds any of keys, or returns nil once expired, which may be nil, is closed.
func (t *latchTable) acquireLatches(expired <-chan struct{}, keys [][]byte) *latchGuard {
	guard, _ := t.acquireRoundLatches(expired, keys, mvcc.QueuedKeys{}, nil)
	return guard
}

// acquireRoundLatches is acquireLatches for a round. If the newest holder of its queued key is a round of that key that was proposed in view, it
// shares the latches of their common queuedKeys instead of waiting for them, and returns that round. Any other request for the key thus ends
// the sharing.
func (t *latchTable) acquireRoundLatches(expired <-chan struct{}, keys [][]byte, queuedKeys mvcc.QueuedKeys, view *rangeView) (
	guard *latchGuard, previous *proposedRound,
) {
	guard = newLatchGuard(keys)
	var predecessors []chan struct{}
	t.lockTable()
	var sharedGuard *latchGuard
	if queuedKey := queuedKeys[0]; queuedKey != nil {
		if holder := t.newest[xxhash.Sum64(queuedKey)]; holder != nil {
			if round := holder.proposed.Load(); round != nil && round.view == view && bytes.Equal(round.keys[0], queuedKey) {
				sharedGuard, previous, guard.sharedRelease = holder, round, holder.watchRelease()
			}
		}
	}
	for index, hash := range guard.hashes {
		if holder := t.newest[hash]; holder != nil && holder != guard {
			if holder != sharedGuard || queuedKeys.FindKey(keys[index]) < 0 || previous.keys.FindKey(keys[index]) < 0 {
				predecessors = append(predecessors, holder.watchRelease())
			}
		}
		t.newest[hash] = guard
	}
	t.mutex.Unlock()
	for index, released := range predecessors {
		select {
		case <-released:
		case <-expired:
			go t.abandonLatches(guard, predecessors[index:])
			return nil, nil
		}
	}
	return guard, previous
}

// abandonLatches releases guard after its predecessors, because its successors wait only for guard. It ends with the last of them.
func (t *latchTable) abandonLatches(guard *latchGuard, predecessors []chan struct{}) {
	for _, released := range predecessors {
		<-released
	}
	t.releaseLatches(guard)
}

// tryAcquireLatches is acquireLatches without the wait. It returns nil if any of keys is latched.
func (t *latchTable) tryAcquireLatches(keys [][]byte) *latchGuard {
	guard := newLatchGuard(keys)
	t.lockTable()
	defer t.mutex.Unlock()
	if slices.ContainsFunc(guard.hashes, func(hash uint64) bool { return t.newest[hash] != nil }) {
		return nil
	}
	for _, hash := range guard.hashes {
		t.newest[hash] = guard
	}
	return guard
}

// setFlush makes the first request that waits for guard call flush. It calls flush itself if one already waits.
func (t *latchTable) setFlush(guard *latchGuard, flush func()) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	guard.flush = flush
	if guard.released != nil {
		flush()
	}
}

// flushHolder ends any delay of the request that holds the latch of key.
func (t *latchTable) flushHolder(key []byte) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if holder := t.newest[xxhash.Sum64(key)]; holder != nil {
		holder.watchRelease()
	}
}

func (t *latchTable) isLatched(key []byte) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.newest[xxhash.Sum64(key)] != nil
}

// releaseLatches blocks only for a round that shares a latch: its successors must also follow the earlier round.
func (t *latchTable) releaseLatches(guard *latchGuard) {
	const largeRequestKeyCount = 1024
	if guard.sharedRelease != nil {
		<-guard.sharedRelease
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, hash := range guard.hashes {
		if t.newest[hash] == guard {
			delete(t.newest, hash)
		}
	}
	if len(t.newest) == 0 && len(guard.hashes) > largeRequestKeyCount {
		t.newest = nil // A Go map never shrinks.
	}
	if guard.released != nil {
		close(guard.released)
	}
}

// awaitLatch returns once the requests that hold or await the latch of key have released it.
func (t *latchTable) awaitLatch(key []byte) {
	t.mutex.Lock()
	holder := t.newest[xxhash.Sum64(key)]
	if holder == nil {
		t.mutex.Unlock()
		return
	}
	released := holder.watchRelease()
	t.mutex.Unlock()
	<-released
}
