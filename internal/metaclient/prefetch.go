package metaclient

import (
	"context"
	"time"

	"github.com/perkv/perkv/internal/kv"
)

const (
	prefetchCount = 256
	// maxPrefetchAge bounds the conflicts that an old start timestamp causes.
	maxPrefetchAge = 50 * time.Millisecond
	// prefetchDuration is how long after the last GetPrefetchedTimestamp the oracle requests carry extra timestamps.
	prefetchDuration = time.Second
)

// prefetchedBlock holds the unused extra timestamps of the newest oracle reply. The batcher's mutex guards it.
type prefetchedBlock struct {
	nextTS, endTS      kv.Timestamp
	fetchTime, useTime time.Time
}

// GetPrefetchedTimestamp returns a unique, recent timestamp above afterTS, which the oracle has issued. It usually
// needs no request, because the client's other requests fetch timestamps in advance. The result may precede commits
// that were acknowledged before the call, so it must not be used for a snapshot.
func (c *Client) GetPrefetchedTimestamp(ctx context.Context, afterTS kv.Timestamp) (kv.Timestamp, error) {
	b, now := &c.batcher, time.Now()
	b.mutex.Lock()
	block := &b.prefetched
	block.useTime = now
	ts, age := max(block.nextTS, afterTS+1), now.Sub(block.fetchTime)
	if ts >= block.endTS || age > maxPrefetchAge || b.isClosed {
		b.mutex.Unlock()
		return c.GetTimestamp(ctx)
	}
	block.nextTS = ts + 1
	isLow := block.endTS-ts < prefetchCount/2 || age > maxPrefetchAge/2
	if isLow && len(b.queue) == 0 && len(b.inFlight) == 0 {
		b.queue = append(b.queue, &timestampBatch{count: 1, done: make(chan struct{})})
		c.sendNextAndUnlock()
	} else {
		b.mutex.Unlock()
	}
	return ts, nil
}

// extendBatch adds extra timestamps to batch, which is about to be sent, if they are in demand.
func (p *prefetchedBlock) extendBatch(batch *timestampBatch, now time.Time) {
	if now.Sub(p.useTime) < prefetchDuration {
		batch.extraCount = min(prefetchCount, MaxTimestampCount-batch.count)
		batch.count += batch.extraCount
	}
}

// storeExtras keeps the extra timestamps of batch, which ends at lastTS, unless newer ones are known.
func (p *prefetchedBlock) storeExtras(batch *timestampBatch, lastTS kv.Timestamp) {
	if batch.extraCount > 0 && lastTS >= p.endTS {
		p.nextTS, p.endTS, p.fetchTime = lastTS+1-kv.Timestamp(batch.extraCount), lastTS+1, time.Now()
	}
}
