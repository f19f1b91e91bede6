package metaclient

import (
	"context"
	"time"

	"github.com/perkv/perkv/internal/kv"
)

const (
	prefetchCount = 256
	// MaxPrefetchAge bounds the conflicts that an old start timestamp causes.
	MaxPrefetchAge = 50 * time.Millisecond
	// maxIDAge bounds the age of an id. A store may take an id for a duplicate once it has seen 50,000 higher ones.
	maxIDAge = time.Second
	// minPrefetchInterval keeps StartPrefetch from adding requests on a busy client.
	minPrefetchInterval = 2 * time.Millisecond
	// prefetchDuration is how long after the last GetPrefetchedTimestamp the oracle requests carry extra timestamps.
	prefetchDuration = time.Second
)

// prefetchedBlock holds the unused extra timestamps of the newest oracle reply. The batcher's mutex guards it.
type prefetchedBlock struct {
	nextTS, endTS      kv.Timestamp
	fetchTime, useTime time.Time
	// requestTime bounds the age of the timestamps, since a reply can wait for a paused process. MaxPrefetchAge counts
	// from fetchTime instead, because a round trip may exceed it.
	requestTime time.Time
}

// GetPrefetchedTimestamp returns a unique, recent timestamp above afterTS, which the oracle has issued. It usually
// needs no request, because the client's other requests fetch timestamps in advance. The result may precede commits
// that were acknowledged before the call, so it must not be used for a snapshot.
func (c *Client) GetPrefetchedTimestamp(ctx context.Context, afterTS kv.Timestamp) (kv.Timestamp, error) {
	return c.getPrefetched(ctx, afterTS, MaxPrefetchAge)
}

// GetPrefetchedID returns a unique timestamp that may be up to maxIDAge old.
func (c *Client) GetPrefetchedID(ctx context.Context) (kv.Timestamp, error) {
	return c.getPrefetched(ctx, 0, maxIDAge)
}

// StartPrefetch announces a GetPrefetchedTimestamp. An idle client sends a request now, so that the call finds a
// timestamp above every earlier commit.
func (c *Client) StartPrefetch() {
	b, now := &c.batcher, time.Now()
	b.mutex.Lock()
	b.prefetched.useTime = now
	c.refillAndUnlock(now.Sub(b.lastSendTime) >= minPrefetchInterval)
}

func (c *Client) getPrefetched(ctx context.Context, afterTS kv.Timestamp, maxAge time.Duration) (kv.Timestamp, error) {
	ts, refill := c.takePrefetched(afterTS, maxAge)
	if refill != nil {
		leader, start := c.leader.Load(), c.pool.Events.ReadClock()
		select {
		case <-refill.done:
			ts, _ = c.takePrefetched(afterTS, maxAge)
		case <-ctx.Done():
		}
		c.recordOracleWait(ctx, leader, start)
	}
	if ts != 0 {
		return ts, nil
	}
	return c.GetTimestamp(ctx)
}

// takePrefetched returns a timestamp or, if the block has no suitable one, 0 and the refill in flight, if any.
func (c *Client) takePrefetched(afterTS kv.Timestamp, maxAge time.Duration) (kv.Timestamp, *timestampBatch) {
	b, now := &c.batcher, time.Now()
	b.mutex.Lock()
	block := &b.prefetched
	block.useTime = now
	ts, age := max(block.nextTS, afterTS+1), now.Sub(block.fetchTime)
	if ts >= block.endTS || age > maxAge || now.Sub(block.requestTime) > maxIDAge || b.isClosed {
		defer b.mutex.Unlock()
		if len(b.inFlight) == 1 && b.inFlight[0].isRefill {
			return 0, b.inFlight[0]
		}
		return 0, nil
	}
	block.nextTS = ts + 1
	c.refillAndUnlock(block.endTS-ts < prefetchCount/2 || age > MaxPrefetchAge/2)
	return ts, nil
}

// refillAndUnlock sends a request only for its extra timestamps, if isNeeded and no other request is pending.
func (c *Client) refillAndUnlock(isNeeded bool) {
	b := &c.batcher
	if !isNeeded || b.isClosed || len(b.queue) > 0 || len(b.inFlight) > 0 {
		b.mutex.Unlock()
		return
	}
	batch, _ := b.joinBatch(1)
	batch.isRefill = true
	c.sendNextAndUnlock()
}

// extendBatch adds extra timestamps to batch, which is about to be sent, if they are in demand.
func (p *prefetchedBlock) extendBatch(batch *timestampBatch, now time.Time) {
	if now.Sub(p.useTime) < prefetchDuration {
		batch.extraCount = min(prefetchCount, MaxTimestampCount-batch.count)
		batch.count += batch.extraCount
		batch.requestTime = now
	}
}

// storeExtras keeps the extra timestamps of batch, which ends at lastTS, unless newer ones are known.
func (p *prefetchedBlock) storeExtras(batch *timestampBatch, lastTS kv.Timestamp) {
	if batch.extraCount > 0 && lastTS >= p.endTS {
		p.nextTS, p.endTS, p.fetchTime = lastTS+1-kv.Timestamp(batch.extraCount), lastTS+1, time.Now()
		p.requestTime = batch.requestTime
	}
}
