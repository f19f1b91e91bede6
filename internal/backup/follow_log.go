package backup

import (
	"cmp"
	"context"
	"time"

	"github.com/perkv/perkv/internal/feed"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/retry"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// flushInterval is the time between two log objects, unless one is full earlier. An idle cluster gets empty ones, which prove that.
const flushInterval = time.Second

func (u *uploader) getCursor() (cursorTS kv.Timestamp) {
	u.updateState(func() { cursorTS = u.cursorTS })
	return cursorTS
}

// runLog copies the changes until ctx ends. If the cluster no longer has those after the cursor, it leaves a gap.
func (u *uploader) runLog(ctx context.Context) error {
	for {
		startTS := u.getCursor()
		err := u.copyChanges(ctx, 0)
		if ctx.Err() != nil {
			return nil
		}
		// A recovery ends every running feed, and may still admit a new one.
		if isTooOld := kv.HasCode(err, pb.Code_CODE_SNAPSHOT_TOO_OLD); isTooOld && u.getCursor() != startTS {
			continue
		} else if isTooOld {
			if currentTS, fetchErr := u.session.Meta.GetTimestamp(ctx); fetchErr == nil {
				u.reportEvent("the log has a gap from %s to the next base, which starts now: %v", FormatTimestamp(startTS), err)
				u.skipLog(currentTS)
				continue
			}
		}
		u.recordLogResult(err)
		if retry.Sleep(ctx, maxFailureDelay) != nil {
			return nil
		}
	}
}

func (u *uploader) recordLogResult(err error) {
	if u.updateState(func() { u.logErr = err }); err != nil {
		u.reportRetry(err)
	}
}

// copyChanges stores the changes from the cursor to untilTS, or without an end if that is 0. It uploads one object at a time, so
// the log has no gap when the process is killed.
func (u *uploader) copyChanges(ctx context.Context, untilTS kv.Timestamp) error {
	changeFeed, err := feed.NewFeed(u.session.Router, u.session.Meta, feed.Config{ConsumerName: "backup"})
	if err != nil {
		return err
	}
	afterTS := u.getCursor()
	batches, feedErrs := make(chan feed.Batch, 1), make(chan error, 1)
	go func() {
		defer close(batches)
		feedErrs <- changeFeed.Watch(ctx, afterTS, untilTS, func(batch feed.Batch) error {
			batches <- batch
			return nil
		})
	}()
	ticker := time.NewTicker(flushInterval)
	defer ticker.Stop()
	writer := logWriter{uploader: u, entry: logEntry{afterTS, afterTS}}
	for {
		select {
		case <-ticker.C:
		case batch, isOpen := <-batches:
			if !isOpen {
				writer.flushObject(ctx)
				return cmp.Or(ctx.Err(), <-feedErrs)
			}
			if writer.addBatch(batch); len(writer.block) < targetBlockSize {
				continue
			}
		}
		writer.flushObject(ctx)
	}
}

// logWriter collects the changes of one log object at a time, and reuses its buffers.
type logWriter struct {
	uploader       *uploader
	entry          logEntry
	block, content []byte
}

func (w *logWriter) addBatch(batch feed.Batch) {
	for index := range batch.Changes {
		w.block = kv.AppendChange(w.block, &batch.Changes[index])
	}
	w.entry.untilTS = batch.ResolvedTS
}

// flushObject returns once the object is stored, or ctx has ended.
func (w *logWriter) flushObject(ctx context.Context) {
	u, clusterID := w.uploader, w.uploader.descriptor.ClusterID
	backoff := retry.Backoff{Initial: 50 * time.Millisecond, Maximum: maxFailureDelay}
	for w.entry.untilTS > w.entry.afterTS && ctx.Err() == nil {
		w.content = w.entry.encodeObject(w.content, clusterID, w.block)
		err := u.Store.PutObject(ctx, w.entry.formatName(clusterID), w.content)
		if err == nil {
			u.updateState(func() { u.cursorTS, u.logErr = w.entry.untilTS, nil })
			w.entry.afterTS, w.block = w.entry.untilTS, w.block[:0]
		} else if ctx.Err() == nil {
			u.recordLogResult(err)
			w.content = nil // An HTTP client may still read it.
			_ = backoff.Wait(ctx)
		}
	}
}
