package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/perkv/perkv/client"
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

// errUnreadableBlock reports changes that the reader of the log would reject.
var errUnreadableBlock = errors.New("no log object can hold the changes")

// isHistoryLost reports whether err means that the log can never continue from where it is.
func isHistoryLost(err error) bool {
	return kv.HasCode(err, pb.Code_CODE_SNAPSHOT_TOO_OLD) || errors.Is(err, client.ErrSnapshotTooOld) ||
		kv.HasCode(err, pb.Code_CODE_TOO_LARGE) || errors.Is(err, errUnreadableBlock) || errors.Is(err, errHistoryChanged)
}

// runLog copies the changes until ctx ends, or until another backup or process has replaced this one. If the log cannot continue at the cursor, it leaves a gap.
func (u *uploader) runLog(ctx context.Context) error {
	for {
		startTS := u.getCursor()
		err := u.extendLog(ctx, 0)
		if ctx.Err() != nil {
			return nil
		} else if errors.Is(err, errForeignBackup) || IsTakeover(err) {
			return err
		}
		// A recovery ends every running feed, and may still admit a new one.
		if isHistoryLost(err) && u.getCursor() != startTS {
			continue
		}
		if errors.Is(err, errHistoryChanged) {
			err = u.ruleOutLoss(ctx, err)
		}
		if isHistoryLost(err) {
			err = u.leaveGap(ctx, err)
		}
		if err == nil {
			continue
		}
		u.recordLogResult(err)
		if retry.Sleep(ctx, maxFailureDelay) != nil {
			return nil
		}
	}
}

// leaveGap continues the log at the present, because of cause.
func (u *uploader) leaveGap(ctx context.Context, cause error) error {
	var cursorTS, writtenTS kv.Timestamp
	u.updateState(func() { cursorTS, writtenTS = u.cursorTS, u.writtenTS })
	currentTS, err := u.session.Meta.GetTimestamp(ctx)
	switch {
	case err != nil:
		return cause
	case currentTS <= max(cursorTS, writtenTS): // The later objects would continue the stored ones.
		return fmt.Errorf("the oracle has yet to pass the end of the log: %w", cause)
	case errors.Is(cause, errHistoryChanged):
		err = u.startHistory(ctx, currentTS)
	default:
		u.skipLog(currentTS)
	}
	if err == nil {
		u.reportEvent("the log has a gap from %s to the next base, which starts now: %v", FormatTimestamp(cursorTS), cause)
	}
	return err
}

func (u *uploader) recordLogResult(err error) {
	if u.updateState(func() { u.logErr = err }); err != nil {
		u.reportRetry(err)
	}
}

// logSegment describes the changes that one feed copies to the log.
type logSegment struct {
	afterTS, untilTS kv.Timestamp // An untilTS of 0 is no end.
	// If storedTS exceeds afterTS, the backup already has a base or a log object there, with which the changes must agree.
	storedTS   kv.Timestamp
	lastWrites lastWrites // At afterTS.
	// recordObject runs after each object is stored. After its failure, both are repeated.
	recordObject func(context.Context, logEntry, lastWrites) error
}

// extendLog stores the changes from the cursor to untilTS, or without an end if that is 0.
func (u *uploader) extendLog(ctx context.Context, untilTS kv.Timestamp) error {
	var cursorTS kv.Timestamp
	var writes lastWrites
	u.updateState(func() { cursorTS, writes = u.cursorTS, u.lastWrites })
	return u.copyChanges(ctx, logSegment{afterTS: cursorTS, untilTS: untilTS, storedTS: u.resumedBaseTS, lastWrites: writes,
		recordObject: func(ctx context.Context, entry logEntry, writes lastWrites) error {
			reportContext, cancel := context.WithTimeout(ctx, attestationTimeout)
			defer cancel()
			if err := u.sendReport(reportContext, entry.untilTS); errors.Is(err, errHistoryChanged) || IsTakeover(err) {
				return err
			}
			// The guard has just confirmed the location.
			err := u.guard.Store.PutObject(ctx, endRecordName, encodeJSON(endRecord{u.descriptor, entry.untilTS, u.getHistory(), writes.trimForRecord()}))
			if err == nil {
				u.updateState(func() { u.cursorTS, u.lastWrites = entry.untilTS, writes })
			}
			return err
		},
	})
}

// logBatch is a batch of the feed, with the writes at its ResolvedTS.
type logBatch struct {
	feed.Batch
	lastWrites lastWrites
}

// openFeed returns a feed for segment, whose consumer keeps delivered up to date. A recovery either fails the check of
// segment.storedTS, or ends that feed.
func (u *uploader) openFeed(ctx context.Context, segment logSegment, delivered *logBatch) (*feed.Feed, error) {
	confirmRead := func(ctx context.Context, newLeaderSpans feed.KeySpans) error {
		if err := u.checkSameHistory(ctx, segment.afterTS); err != nil {
			return err
		}
		return u.checkLastWrites(ctx, delivered.lastWrites.selectWrites(newLeaderSpans), delivered.ResolvedTS)
	}
	if err := confirmRead(ctx, nil); err != nil {
		return nil, err
	}
	changeFeed, err := feed.NewFeed(u.session.Router, u.session.Meta, feed.Config{ConsumerName: "backup", ConfirmRead: confirmRead})
	if err != nil || segment.storedTS <= segment.afterTS {
		return changeFeed, err
	}
	if err := readEmptyInterval(ctx, changeFeed, segment.afterTS); err != nil {
		return nil, err
	}
	guard := historyGuard{session: u.session, ts: segment.storedTS}
	return changeFeed, guard.checkHistory(ctx)
}

// copyChanges uploads one object at a time, so the log has no gap when the process is killed.
func (u *uploader) copyChanges(ctx context.Context, segment logSegment) error {
	delivered := logBatch{feed.Batch{ResolvedTS: segment.afterTS}, segment.lastWrites}
	changeFeed, err := u.openFeed(ctx, segment, &delivered)
	if err != nil {
		return err
	}
	feedContext, cancelFeed := context.WithCancel(ctx)
	batches, feedErrs := make(chan logBatch, 1), make(chan error, 1)
	defer func() {
		cancelFeed()
		for range batches { // The channel is closed when the feed has ended.
		}
	}()
	go func() {
		defer close(batches)
		feedErrs <- changeFeed.Watch(feedContext, segment.afterTS, segment.untilTS, func(batch feed.Batch) error {
			delivered.ResolvedTS, delivered.lastWrites = batch.ResolvedTS, delivered.lastWrites.addChanges(batch.Changes, u.findRangeID)
			batches <- logBatch{batch, delivered.lastWrites}
			return nil
		})
	}()
	ticker := time.NewTicker(flushInterval)
	defer ticker.Stop()
	writer := logWriter{uploader: u, entry: logEntry{segment.afterTS, segment.afterTS}, recordObject: segment.recordObject}
	for {
		select {
		case <-ticker.C:
		case batch, isOpen := <-batches:
			if !isOpen {
				return cmp.Or(writer.flushObject(ctx), <-feedErrs)
			}
			if writer.addBatch(batch); len(writer.block) < targetBlockSize {
				continue
			}
		}
		if err := writer.flushObject(ctx); err != nil {
			return err
		}
	}
}

// logWriter collects the changes of one log object at a time, and reuses its buffers.
type logWriter struct {
	uploader       *uploader
	recordObject   func(context.Context, logEntry, lastWrites) error
	entry          logEntry
	lastWrites     lastWrites // At entry.untilTS.
	block, content []byte
}

func (w *logWriter) addBatch(batch logBatch) {
	for index := range batch.Changes {
		w.block = kv.AppendChange(w.block, &batch.Changes[index])
	}
	w.entry.untilTS, w.lastWrites = batch.ResolvedTS, batch.lastWrites
}

// flushObject retries every failure of the store until the object is stored, or ctx has ended.
func (w *logWriter) flushObject(ctx context.Context) error {
	if _, err := w.entry.validateBlock(w.block); err != nil {
		return fmt.Errorf("%w: %w", errUnreadableBlock, err)
	}
	u, clusterID := w.uploader, w.uploader.descriptor.ClusterID
	backoff := retry.Backoff{Initial: 50 * time.Millisecond, Maximum: maxFailureDelay}
	for w.entry.untilTS > w.entry.afterTS && ctx.Err() == nil {
		u.updateState(func() { u.writtenTS = max(u.writtenTS, w.entry.untilTS) })
		w.content = w.entry.encodeObject(w.content, clusterID, w.block)
		err := u.Store.PutObject(ctx, w.entry.formatName(clusterID), w.content)
		if err == nil {
			err = w.recordObject(ctx, w.entry, w.lastWrites)
		}
		switch {
		case err == nil:
			u.recordLogResult(nil)
			w.entry.afterTS, w.block = w.entry.untilTS, w.block[:0]
		case errors.Is(err, errForeignBackup), errors.Is(err, errHistoryChanged), IsTakeover(err):
			return err
		case ctx.Err() == nil:
			u.recordLogResult(err)
			w.content = nil // An HTTP client may still read it.
			_ = backoff.Wait(ctx)
		}
	}
	return ctx.Err()
}
