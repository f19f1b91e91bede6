package metaclient

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/syncutil"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const (
	// MaxTimestampCount bounds the timestamps of one oracle request. TiKV's PD client asks for up to 20,000.
	MaxTimestampCount = 1 << 15

	// While requests are in flight, the next one is sent a quarter of a round trip after the previous one, but not
	// sooner than minimumSendInterval. A fast network thus has a single request in flight. The interval is half a round
	// trip after a request that costs more than one call: one with attestations, or one through a relay.
	sendsPerRoundTrip   = 4
	minimumSendInterval = 400 * time.Microsecond
	maxInFlightCount    = 2 * sendsPerRoundTrip

	timestampTimeout = 750 * time.Millisecond // Plus four round trips.
)

// timestampBatch is one oracle request and the callers that wait for it.
type timestampBatch struct {
	count       uint32    // Constant once the batch has left the queue.
	extraCount  uint32    // The last timestamps, which go to prefetchedBlock.
	requestTime time.Time // When the batch left the queue. Set only with extraCount.
	waiterCount int
	done        chan struct{} // Closed after firstTS or err is set.
	isDone      atomic.Bool   // Set with done. Reading it takes no lock.
	groups      batchGroups
	firstTS     kv.Timestamp
	err         error
	relayed     []relayedRequest // Constant once the batch has left the queue.
	attempt     timestampAttempt
	isCompleted bool
	isRefill    bool // The batch was created for prefetchedBlock.
}

// timestampBatcher is the state of GetTimestamps. It has no goroutine while the oracle answers: callers and
// completion callbacks send the requests.
type timestampBatcher struct {
	mutex             sync.Mutex
	queue             []*timestampBatch // Not sent yet. Each has a waiter, which bounds the length.
	inFlight          []*timestampBatch // Sent, or waiting for a retry.
	lastSendTime      time.Time
	lastFailure       error // Nil after a success. Otherwise every batch starts in retryBatch.
	timer             *time.Timer
	isTimerArmed      bool
	isClosed          bool
	prefetched        prefetchedBlock
	planner           attemptPlanner
	wasLastSendCostly bool
	relayedCount      int // Requests of other callers in queue and inFlight.

	_             syncutil.CacheLinePadding
	openGroups    openGroups
	roundTripTime atomic.Int64 // Moving average, in nanoseconds.
	highestTS     atomic.Uint64
}

// GetTimestamp returns a timestamp from an oracle request that was sent after this call began.
func (c *Client) GetTimestamp(ctx context.Context) (kv.Timestamp, error) {
	return c.GetTimestamps(ctx, 1)
}

// GetTimestamps is GetTimestamp for count consecutive timestamps. It returns the first.
func (c *Client) GetTimestamps(ctx context.Context, count int) (kv.Timestamp, error) {
	if err := validateCount(count); err != nil {
		return 0, err
	}
	if ctx.Err() != nil {
		return 0, retry.NewError(ctx, "get a timestamp", nil)
	}
	defer c.recordOracleWait(ctx, c.leader.Load(), c.pool.Events.ReadClock())
	batch, offset, group := c.addWaiter(ctx, uint32(count))
	if batch == nil {
		return 0, ErrClosed
	}
	if group != nil {
		<-group.woken
	}
	if !batch.isDone.Load() {
		select {
		case <-batch.done:
		case <-ctx.Done():
			return 0, retry.NewError(ctx, "get a timestamp", c.batcher.abandonBatch(batch))
		}
	}
	if batch.err != nil {
		return 0, batch.err
	}
	return batch.firstTS + kv.Timestamp(offset), nil
}

// addWaiter adds count timestamps to a batch that has not been sent, and returns their offset in it and the caller's group, if
// any. batch is nil if the client is closed.
func (c *Client) addWaiter(ctx context.Context, count uint32) (batch *timestampBatch, offset uint32, group *waiterGroup) {
	b := &c.batcher
	if count == 1 {
		if group, offset = b.joinGroup(ctx); group != nil {
			return group.batch, offset, group
		}
	}
	b.mutex.Lock()
	if b.isClosed {
		b.mutex.Unlock()
		return nil, 0, nil
	}
	if count == 1 {
		if group = b.addGroup(ctx); group != nil {
			b.mutex.Unlock()
			return group.batch, group.firstOffset, group
		}
	}
	batch, offset = b.joinBatch(count)
	batch.waiterCount++
	c.sendIfNewAndUnlock(offset)
	return batch, offset, nil
}

func validateCount(count int) error {
	if count < 1 || count > MaxTimestampCount {
		return kv.NewError(pb.Code_CODE_INVALID_ARGUMENT, "count=%d: expected 1 to %d", count, MaxTimestampCount)
	}
	return nil
}

// joinBatch adds count timestamps to a batch that has not been sent, and returns their offset in it.
func (b *timestampBatcher) joinBatch(count uint32) (batch *timestampBatch, offset uint32) {
	if len(b.queue) == 0 || b.queue[len(b.queue)-1].count+count > MaxTimestampCount {
		b.queue = append(b.queue, &timestampBatch{done: make(chan struct{})})
	}
	batch = b.queue[len(b.queue)-1]
	offset = batch.count
	batch.count += count
	return batch, offset
}

// sendIfNewAndUnlock follows joinBatch. The first member of a batch has already scheduled it for the others.
func (c *Client) sendIfNewAndUnlock(offset uint32) {
	if offset == 0 {
		c.sendNextAndUnlock()
	} else {
		c.batcher.mutex.Unlock()
	}
}

// abandonBatch removes one waiter from batch and returns the oracle's last failure.
func (b *timestampBatcher) abandonBatch(batch *timestampBatch) error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if batch.waiterCount--; batch.waiterCount == 0 && len(batch.relayed) == 0 {
		b.queue = removeBatch(b.queue, batch)
	}
	return b.lastFailure
}

func removeBatch(batches []*timestampBatch, batch *timestampBatch) []*timestampBatch {
	return slices.DeleteFunc(batches, func(other *timestampBatch) bool { return other == batch })
}

// sendNextAndUnlock sends the oldest queued batch if it is due. Otherwise a completion or the timer sends it later.
func (c *Client) sendNextAndUnlock() {
	b := &c.batcher
	if len(b.queue) == 0 || len(b.inFlight) >= maxInFlightCount {
		b.mutex.Unlock()
		return
	}
	now := time.Now()
	if interval, needsTimer := c.getSendInterval(); now.Sub(b.lastSendTime) < interval {
		if needsTimer {
			c.armTimer(interval - now.Sub(b.lastSendTime))
		}
		b.mutex.Unlock()
		return
	}
	batch := b.queue[0]
	b.queue = slices.Delete(b.queue, 0, 1)
	batch.sealGroups()
	b.prefetched.extendBatch(batch, now)
	b.inFlight = append(b.inFlight, batch)
	b.planner.recordSend(now.Sub(b.lastSendTime))
	b.lastSendTime = now
	if b.lastFailure != nil {
		c.startRetries(batch)
		b.mutex.Unlock()
		return
	}
	c.startAttemptAndUnlock(batch, now)
}

// getSendInterval returns the minimum time between two requests. Without needsTimer, a reply is due sooner than a
// timer could fire, and it sends the next request.
func (c *Client) getSendInterval() (interval time.Duration, needsTimer bool) {
	b := &c.batcher
	leaderInterval := b.planner.getLeaderInterval()
	if len(b.inFlight) == 0 {
		return leaderInterval, true
	}
	roundTripTime := c.GetRoundTripTime()
	if interval = roundTripTime / sendsPerRoundTrip; b.wasLastSendCostly {
		interval *= 2
	}
	return max(interval, minimumSendInterval, leaderInterval), roundTripTime > 2*minimumSendInterval
}

// armTimer schedules sendNextAndUnlock. The caller holds the batcher's mutex.
func (c *Client) armTimer(delay time.Duration) {
	b := &c.batcher
	switch {
	case b.isTimerArmed:
	case b.timer != nil:
		b.timer.Reset(delay)
	default:
		b.timer = time.AfterFunc(delay, func() {
			b.mutex.Lock()
			b.isTimerArmed = false
			c.sendNextAndUnlock()
		})
	}
	b.isTimerArmed = true
}

func (c *Client) getTimestampTimeout() time.Duration {
	return timestampTimeout + 4*c.GetRoundTripTime()
}

// completeBatchAndUnlock sends the next batch and wakes the waiters of batch. Only the first result of a batch counts.
func (c *Client) completeBatchAndUnlock(batch *timestampBatch, lastTS kv.Timestamp, err error) {
	b := &c.batcher
	if batch.isCompleted {
		b.mutex.Unlock()
		return
	}
	if err == nil && lastTS < kv.Timestamp(batch.count) {
		err = kv.NewError(pb.Code_CODE_INTERNAL, "the oracle answered last_ts=%d for count=%d", lastTS, batch.count)
	}
	b.inFlight, b.lastFailure = removeBatch(b.inFlight, batch), err
	b.setResult(batch, err)
	if err == nil {
		batch.firstTS = lastTS - kv.Timestamp(batch.count) + 1
		b.prefetched.storeExtras(batch, lastTS)
		b.highestTS.Store(max(b.highestTS.Load(), lastTS))
	}
	directive := b.planner.directive
	c.sendNextAndUnlock()
	batch.wakeWaiters(directive)
}

func (b *timestampBatcher) setResult(batch *timestampBatch, err error) {
	batch.isCompleted, batch.err = true, err
	b.relayedCount -= len(batch.relayed)
	if batch.attempt.timer != nil {
		batch.attempt.timer.Stop()
	}
}

func (batch *timestampBatch) wakeWaiters(directive *pb.OracleDirective) {
	batch.isDone.Store(true)
	close(batch.done)
	batch.groups.wakeMembers()
	for _, request := range batch.relayed {
		request.sendReply(batch, directive)
	}
}

// updateAverage returns the moving average after sample. The bound on a sample limits the effect of one stall.
func updateAverage(average, sample time.Duration) time.Duration {
	if average == 0 {
		return sample
	}
	return average + (min(sample, 4*average)-average)/8
}

func (c *Client) closeBatcher() {
	b := &c.batcher
	b.mutex.Lock()
	b.isClosed = true
	if b.timer != nil {
		b.timer.Stop()
	}
	batches := slices.Concat(b.queue, b.inFlight)
	b.queue, b.inFlight = nil, nil
	for _, batch := range batches {
		b.setResult(batch, ErrClosed)
	}
	b.mutex.Unlock()
	for _, batch := range batches {
		batch.wakeWaiters(nil)
	}
}

// GetRoundTripTime returns the recent latency of an oracle request, or 0 before the first.
func (c *Client) GetRoundTripTime() time.Duration {
	return time.Duration(c.batcher.roundTripTime.Load())
}

// GetHighestTimestamp returns the highest timestamp that the oracle has given to this client.
func (c *Client) GetHighestTimestamp() kv.Timestamp { return c.batcher.highestTS.Load() }

// ValidateTimestamp returns CODE_FUTURE_TIMESTAMP if ts is ahead of the oracle.
func (c *Client) ValidateTimestamp(ctx context.Context, ts kv.Timestamp) error {
	if ts <= c.GetHighestTimestamp() {
		return nil
	}
	if _, err := c.GetTimestamp(ctx); err != nil {
		return err
	}
	if currentTS := c.GetHighestTimestamp(); ts > currentTS {
		return kv.NewError(pb.Code_CODE_FUTURE_TIMESTAMP, "timestamp %d (%s) is ahead of the oracle's %d (%s)", ts,
			kv.GetTime(ts).UTC().Format(time.RFC3339Nano), currentTS, kv.GetTime(currentTS).UTC().Format(time.RFC3339Nano))
	}
	return nil
}
