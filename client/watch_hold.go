package client

import (
	"context"
	"sync"
	"time"

	"github.com/perkv/perkv/internal/feed"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/metaclient"
	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// watchHold moves the named hold of a change feed in the background. The hold is renewed while the feed reads, and not
// while the consumer stalls on a batch, which could otherwise stop GC forever.
//
// Meta orders the changes of a hold by their request timestamps. That of each update was issued while the feed was reading, so the
// update cannot undo a CreateHold or DeleteHold that the consumer has called since.
type watchHold struct {
	meta    *metaclient.Client
	monitor *feed.Monitor
	name    string
	ttl     time.Duration
	untilTS kv.Timestamp

	mutex       sync.Mutex
	processedTS kv.Timestamp // The ResolvedTS of the last batch that the consumer has finished.
	isReading   bool         // The feed runs, and the consumer does not.
	// requestTS was issued before the consumer received its last batch. It is 0 unless the feed has run since the last update.
	requestTS kv.Timestamp
	// endRequestTS was issued together with requestTS, and takes its place once the consumer has finished that batch.
	endRequestTS kv.Timestamp

	cancel    context.CancelFunc
	goroutine sync.WaitGroup
}

// startWatchHold returns once the hold of options protects afterTS.
func (c *Client) startWatchHold(ctx context.Context, monitor *feed.Monitor, options WatchOptions, afterTS Timestamp) (*watchHold, error) {
	interval, ttl := feed.PlanHoldRenewal(options.HoldTTL)
	monitor.BeginMetaCall()
	defer monitor.EndMetaCall()
	if err := c.CreateHold(feed.WithCursorHold(ctx, kv.Timestamp(options.Until)), options.HoldName, afterTS, ttl); err != nil {
		return nil, err
	}
	h := &watchHold{
		meta: c.connection.Meta, monitor: monitor, name: options.HoldName, ttl: ttl, untilTS: kv.Timestamp(options.Until),
		processedTS: kv.Timestamp(afterTS), isReading: true,
	}
	ctx, h.cancel = context.WithCancel(ctx)
	h.goroutine.Go(func() {
		for retry.Sleep(ctx, interval) == nil {
			updateContext, cancel := context.WithTimeout(ctx, minimumHoldTTL)
			h.recordReading(updateContext)
			h.updateHold(updateContext)
			cancel()
		}
	})
	return h, nil
}

// beginBatch precedes the loop body. h may be nil.
func (h *watchHold) beginBatch(ctx context.Context) error {
	if h == nil {
		return nil
	}
	h.monitor.BeginMetaCall()
	defer h.monitor.EndMetaCall()
	h.mutex.Lock()
	h.isReading = false // No timestamp of recordReading follows those of this call.
	h.mutex.Unlock()
	firstTS, err := h.meta.GetTimestamps(ctx, 2)
	if err != nil {
		return err
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.requestTS, h.endRequestTS = firstTS, firstTS+1
	return nil
}

// endBatch follows a loop body that has finished with the batch at resolvedTS and continues. h may be nil.
func (h *watchHold) endBatch(resolvedTS kv.Timestamp) {
	if h == nil {
		return
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.processedTS, h.requestTS, h.isReading = resolvedTS, h.endRequestTS, resolvedTS != h.untilTS
}

// recordReading makes an update due if the feed is reading.
func (h *watchHold) recordReading(ctx context.Context) {
	requestTS, err := h.meta.GetTimestamp(ctx)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if err == nil && h.isReading && ctx.Err() == nil {
		h.requestTS = max(h.requestTS, requestTS)
	}
}

// updateHold leaves a failure to the next call. If the hold has expired and GC has passed it, the stores report that.
func (h *watchHold) updateHold(ctx context.Context) {
	h.mutex.Lock()
	hold := &pb.Hold{
		Name: h.name, Timestamp: h.processedTS, TtlMs: uint64(h.ttl.Milliseconds()), RequestTs: h.requestTS, IsFeedCursor: h.untilTS == 0,
	}
	h.mutex.Unlock()
	if hold.RequestTs == 0 || h.meta.Call(ctx, transport.MethodSetHold, hold, &pb.SetHoldResponse{}) != nil {
		return
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.requestTS == hold.RequestTs {
		h.requestTS = 0
	}
}

// stopUpdates records the consumer's final cursor.
func (h *watchHold) stopUpdates() {
	h.cancel()
	h.goroutine.Wait()
	ctx, cancel := context.WithTimeout(context.Background(), holdReleaseTimeout)
	defer cancel()
	h.updateHold(ctx)
}
