package metaclient

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/syncutil"
)

// A busy client has hundreds of callers for each oracle request. Those beyond the first ungroupedWaiterCount join a waiterGroup of
// their processor, without the batcher's mutex, and wait on the group's channel without a select. See journal/client-cpu.md.
const (
	ungroupedWaiterCount = 16
	groupSize            = 16
)

// waiterGroup has groupSize timestamps of a batch. It counts as one of the batch's waiters until it is sealed.
type waiterGroup struct {
	batch       *timestampBatch
	firstOffset uint32
	joinCount   atomic.Int64  // At least groupSize once the group is full or sealed. It is sealed before batch is sent.
	woken       chan struct{} // Closed after batch.done, or after retry.MaxCancellationDelay.
}

// batchGroups are the groups of one batch. The batcher's mutex guards them.
type batchGroups struct {
	list        []*waiterGroup // Those that have not been woken.
	timer       *time.Timer    // Calls wakeLateGroups.
	areComplete bool           // All are sealed, and no further group may be added.
}

// openGroups holds the newest group of each shard, or nil.
type openGroups [syncutil.ShardCount]struct {
	group atomic.Pointer[waiterGroup]
	_     syncutil.CacheLinePadding
}

// joinGroup returns the group of the caller's processor and an offset in its batch, which has not been sent. It returns nil if that
// group has no free timestamp, or if ctx needs a select.
func (b *timestampBatcher) joinGroup(ctx context.Context) (_ *waiterGroup, offset uint32) {
	group := b.openGroups[syncutil.GetShardIndex()].group.Load()
	if group == nil || group.joinCount.Load() >= groupSize || !retry.CanDelayCancellation(ctx) {
		return nil, 0
	}
	if index := group.joinCount.Add(1) - 1; index < groupSize {
		return group, group.firstOffset + uint32(index)
	}
	return nil, 0
}

// addGroup returns a new group whose first member is the caller, or nil unless the newest queued batch is busy. The caller holds
// the mutex.
func (b *timestampBatcher) addGroup(ctx context.Context) *waiterGroup {
	if len(b.queue) == 0 {
		return nil
	}
	batch := b.queue[len(b.queue)-1]
	if batch.waiterCount < ungroupedWaiterCount || batch.groups.areComplete || batch.count+groupSize > MaxTimestampCount ||
		!retry.CanDelayCancellation(ctx) {
		return nil
	}
	group := &waiterGroup{batch: batch, firstOffset: batch.count, woken: make(chan struct{})}
	group.joinCount.Store(1)
	batch.count += groupSize
	batch.waiterCount++
	if batch.groups.list = append(batch.groups.list, group); batch.groups.timer == nil {
		batch.groups.timer = time.AfterFunc(retry.MaxCancellationDelay, func() { b.wakeLateGroups(batch) })
	}
	b.openGroups[syncutil.GetShardIndex()].group.Store(group)
	return group
}

// sealGroups ends the joining of the batch's groups, and counts each member as a waiter. The caller holds the batcher's mutex.
func (batch *timestampBatch) sealGroups() {
	if !batch.groups.areComplete {
		batch.groups.areComplete = true
		for _, group := range batch.groups.list {
			batch.waiterCount += int(min(group.joinCount.Swap(groupSize), groupSize)) - 1
		}
	}
}

// wakeLateGroups makes the members of the groups of batch wait as ungrouped callers do, and so observe their contexts.
func (b *timestampBatcher) wakeLateGroups(batch *timestampBatch) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if !batch.isCompleted {
		batch.sealGroups()
		batch.groups.wakeMembers()
	}
}

// wakeMembers requires the batcher's mutex, unless the batch is completed.
func (g *batchGroups) wakeMembers() {
	if g.timer != nil {
		g.timer.Stop()
	}
	for _, group := range g.list {
		close(group.woken)
	}
	g.list = nil
}
