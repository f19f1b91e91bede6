package metaclient

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const (
	// MaxTimestampCount bounds the timestamps of one oracle request.
	MaxTimestampCount = 1 << 14

	// While requests are in flight, the next one is sent a quarter of a round trip after the previous one, but not
	// sooner than minimumSendInterval. A caller thus waits about 1.1 round trips on a slow network, and a fast network
	// has a single request in flight.
	sendsPerRoundTrip   = 4
	minimumSendInterval = 400 * time.Microsecond
	maxInFlightCount    = 2 * sendsPerRoundTrip

	timestampTimeout = 750 * time.Millisecond // Plus four round trips.
)

// timestampBatch is one oracle request and the callers that wait for it.
type timestampBatch struct {
	count       uint32 // Constant once the batch has left the queue.
	extraCount  uint32 // The last timestamps, which go to prefetchedBlock.
	waiterCount int
	done        chan struct{} // Closed after firstTS or err is set.
	firstTS     kv.Timestamp
	err         error
}

// timestampBatcher is the state of GetTimestamps. It has no goroutine while the oracle answers: callers and
// completion callbacks send the requests.
type timestampBatcher struct {
	mutex        sync.Mutex
	queue        []*timestampBatch // Not sent yet. Each has a waiter, which bounds the length.
	inFlight     []*timestampBatch // Sent, or waiting for a retry.
	lastSendTime time.Time
	lastFailure  error // Nil after a success. Otherwise every batch starts in retryBatch.
	timer        *time.Timer
	isTimerArmed bool
	isClosed     bool
	prefetched   prefetchedBlock

	roundTripTime atomic.Int64 // Moving average, in nanoseconds.
	highestTS     atomic.Uint64
}

// GetTimestamp returns a timestamp from an oracle request that was sent after this call began.
func (c *Client) GetTimestamp(ctx context.Context) (kv.Timestamp, error) {
	return c.GetTimestamps(ctx, 1)
}

// GetTimestamps is GetTimestamp for count consecutive timestamps. It returns the first.
func (c *Client) GetTimestamps(ctx context.Context, count int) (kv.Timestamp, error) {
	if count < 1 || count > MaxTimestampCount {
		return 0, kv.NewError(pb.Code_CODE_INVALID_ARGUMENT, "count=%d: expected 1 to %d", count, MaxTimestampCount)
	}
	if ctx.Err() != nil {
		return 0, retry.NewError(ctx, "get a timestamp", nil)
	}
	b := &c.batcher
	b.mutex.Lock()
	if b.isClosed {
		b.mutex.Unlock()
		return 0, ErrClosed
	}
	isNewBatch := len(b.queue) == 0 || int(b.queue[len(b.queue)-1].count)+count > MaxTimestampCount
	if isNewBatch {
		b.queue = append(b.queue, &timestampBatch{done: make(chan struct{})})
	}
	batch := b.queue[len(b.queue)-1]
	offset := batch.count
	batch.count += uint32(count)
	batch.waiterCount++
	if isNewBatch {
		c.sendNextAndUnlock()
	} else {
		b.mutex.Unlock()
	}

	select {
	case <-batch.done:
		if batch.err != nil {
			return 0, batch.err
		}
		return batch.firstTS + kv.Timestamp(offset), nil
	case <-ctx.Done():
		return 0, retry.NewError(ctx, "get a timestamp", b.abandonBatch(batch))
	}
}

// abandonBatch removes one waiter from batch and returns the oracle's last failure.
func (b *timestampBatcher) abandonBatch(batch *timestampBatch) error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if batch.waiterCount--; batch.waiterCount == 0 {
		b.queue, _ = removeBatch(b.queue, batch)
	}
	return b.lastFailure
}

func removeBatch(batches []*timestampBatch, batch *timestampBatch) ([]*timestampBatch, bool) {
	index := slices.Index(batches, batch)
	if index < 0 {
		return batches, false
	}
	return slices.Delete(batches, index, index+1), true
}

// sendNextAndUnlock sends the oldest queued batch if it is due. Otherwise a completion or the timer sends it later.
func (c *Client) sendNextAndUnlock() {
	b := &c.batcher
	if len(b.queue) == 0 || len(b.inFlight) >= maxInFlightCount {
		b.mutex.Unlock()
		return
	}
	now := time.Now()
	if len(b.inFlight) > 0 {
		roundTripTime := c.GetRoundTripTime()
		delay := max(roundTripTime/sendsPerRoundTrip, minimumSendInterval) - now.Sub(b.lastSendTime)
		if delay > 0 {
			if roundTripTime > 2*minimumSendInterval {
				c.armTimer(delay)
			}
			b.mutex.Unlock()
			return
		}
	}
	batch := b.queue[0]
	b.queue = slices.Delete(b.queue, 0, 1)
	b.prefetched.extendBatch(batch, now)
	b.inFlight = append(b.inFlight, batch)
	b.lastSendTime = now
	if b.lastFailure != nil {
		c.goroutines.Go(func() { c.retryBatch(batch) })
		b.mutex.Unlock()
		return
	}
	b.mutex.Unlock()
	c.sendBatch(batch, now)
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

// sendBatch makes the first attempt for batch. A transient failure passes the batch to a goroutine, so that its
// waiters sleep through a failover.
func (c *Client) sendBatch(batch *timestampBatch, sendTime time.Time) {
	b, leader, response := &c.batcher, c.leader.Load(), &pb.GetTimestampsResponse{}
	request := &pb.GetTimestampsRequest{Count: batch.count}
	leader.peer.StartCall(transport.MethodGetTimestamps, request, response, c.getTimestampTimeout(), func(err error) {
		if err == nil {
			b.recordRoundTrip(time.Since(sendTime))
			c.completeBatch(batch, response.LastTs, nil)
			return
		}
		c.handleFailure(leader, err)
		b.mutex.Lock()
		defer b.mutex.Unlock()
		if b.lastFailure = err; !b.isClosed {
			c.goroutines.Go(func() { c.retryBatch(batch) })
		}
	})
}

// retryBatch repeats the request of batch while the batch has a waiter.
func (c *Client) retryBatch(batch *timestampBatch) {
	b := &c.batcher
	backoff := retry.Backoff{Initial: initialBackoff, Maximum: maximumBackoff}
	for {
		leader := c.leader.Load()
		lastTS, err := c.callSuspectedLeader(leader, batch.count)
		if err == nil {
			c.completeBatch(batch, lastTS, nil)
			return
		}
		c.handleFailure(leader, err)
		b.mutex.Lock()
		b.lastFailure = err
		hasWaiter := batch.waiterCount > 0
		b.mutex.Unlock()
		if !hasWaiter || !IsTransient(err) {
			c.completeBatch(batch, 0, err)
			return
		}
		_ = backoff.Wait(c.lifetime) // The next attempt reports that the client is closed.
	}
}

// callSuspectedLeader requests count timestamps and keeps asking the other members meanwhile. It abandons the request
// once they name another leader, so a leader that answers only pings does not cost a second timeout.
func (c *Client) callSuspectedLeader(leader *member, count uint32) (kv.Timestamp, error) {
	if c.lifetime.Err() != nil {
		return 0, ErrClosed
	}
	result, response := make(chan error, 1), &pb.GetTimestampsResponse{}
	leader.peer.StartCall(transport.MethodGetTimestamps, &pb.GetTimestampsRequest{Count: count}, response,
		c.getTimestampTimeout(), func(err error) { result <- err })
	ticker := time.NewTicker(probeInterval)
	defer ticker.Stop()
	for {
		select {
		case err := <-result:
			return response.LastTs, err
		case <-c.lifetime.Done():
			return 0, ErrClosed
		case <-ticker.C:
		}
		if c.leader.Load().address != leader.address {
			return 0, kv.NewError(pb.Code_CODE_NOT_LEADER, "%s did not answer and is no longer the leader", leader.address)
		}
		c.probeMembers(leader)
	}
}

// completeBatch sends the next batch and wakes the waiters of batch.
func (c *Client) completeBatch(batch *timestampBatch, lastTS kv.Timestamp, err error) {
	if err == nil && lastTS < kv.Timestamp(batch.count) {
		err = kv.NewError(pb.Code_CODE_INTERNAL, "the oracle answered last_ts=%d for count=%d", lastTS, batch.count)
	}
	b := &c.batcher
	b.mutex.Lock()
	var isPending bool
	if b.inFlight, isPending = removeBatch(b.inFlight, batch); !isPending { // closeBatcher has completed it.
		b.mutex.Unlock()
		return
	}
	batch.err, b.lastFailure = err, err
	if err == nil {
		batch.firstTS = lastTS - kv.Timestamp(batch.count) + 1
		b.prefetched.storeExtras(batch, lastTS)
		b.highestTS.Store(max(b.highestTS.Load(), lastTS))
	}
	c.sendNextAndUnlock()
	close(batch.done)
}

func (b *timestampBatcher) recordRoundTrip(sample time.Duration) {
	average := b.roundTripTime.Load()
	if average == 0 {
		b.roundTripTime.Store(int64(sample))
		return
	}
	// The bound on a sample keeps one stall from suspending the pipelining.
	b.roundTripTime.Store(average + (min(int64(sample), 4*average)-average)/8)
}

func (c *Client) closeBatcher() {
	b := &c.batcher
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.isClosed = true
	if b.timer != nil {
		b.timer.Stop()
	}
	for _, batch := range slices.Concat(b.queue, b.inFlight) {
		batch.err = ErrClosed
		close(batch.done)
	}
	b.queue, b.inFlight = nil, nil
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
