package client

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/retry"
)

const (
	// The hold of a feed is updated watchHoldUpdatesPerTTL times in its TTL, within these bounds.
	watchHoldUpdatesPerTTL                     = 8
	minWatchHoldInterval, maxWatchHoldInterval = 50 * time.Millisecond, 5 * time.Second
)

// watchHold moves the named hold of a change feed in the background. The hold is renewed while the feed reads, and not
// while the consumer stalls on a batch, which could otherwise stop GC forever.
type watchHold struct {
	client *Client
	name   string
	ttl    time.Duration // It includes one update interval, so that the hold outlasts the last activity by HoldTTL.

	processedTS atomic.Uint64 // The ResolvedTS of the last batch that the consumer has finished.
	isReading   atomic.Bool   // The feed runs, and the consumer does not.
	isUpdateDue atomic.Bool   // The feed has run since the last update.

	cancel    context.CancelFunc
	goroutine sync.WaitGroup
}

// startWatchHold returns once the hold name protects afterTS.
func (c *Client) startWatchHold(ctx context.Context, name string, afterTS Timestamp, ttl time.Duration) (*watchHold, error) {
	interval := min(max(ttl/watchHoldUpdatesPerTTL, minWatchHoldInterval), maxWatchHoldInterval)
	h := &watchHold{client: c, name: name, ttl: max(ttl, ttl+interval)} // The sum may overflow.
	if err := c.CreateHold(ctx, name, afterTS, h.ttl); err != nil {
		return nil, err
	}
	h.processedTS.Store(uint64(afterTS))
	h.isReading.Store(true)
	ctx, h.cancel = context.WithCancel(ctx)
	h.goroutine.Go(func() {
		for retry.Sleep(ctx, interval) == nil {
			h.updateHold(ctx, minimumHoldTTL)
		}
	})
	return h, nil
}

// runConsumer returns the result of consume, and moves the hold to resolvedTS if that is true. h may be nil.
func (h *watchHold) runConsumer(resolvedTS kv.Timestamp, consume func() bool) bool {
	if h == nil {
		return consume()
	}
	h.isUpdateDue.Store(true)
	h.isReading.Store(false)
	if !consume() {
		return false
	}
	h.processedTS.Store(resolvedTS)
	h.isReading.Store(true)
	return true
}

// updateHold leaves a failure to the next call. If the hold has expired and GC has passed it, the stores report that.
func (h *watchHold) updateHold(ctx context.Context, timeout time.Duration) {
	if isDue := h.isUpdateDue.Swap(false); !isDue && !h.isReading.Load() {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if setHold(ctx, h.client.connection.Meta, holdID{name: h.name}, h.processedTS.Load(), h.ttl) != nil {
		h.isUpdateDue.Store(true)
	}
}

// stopUpdates records the consumer's final cursor.
func (h *watchHold) stopUpdates() {
	h.cancel()
	h.goroutine.Wait()
	h.updateHold(context.Background(), holdReleaseTimeout)
}
