package gateway

import (
	"cmp"
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/feed"
	"github.com/perkv/perkv/internal/metaclient"
	pb "github.com/perkv/perkv/proto/gateway"
	"github.com/perkv/perkv/proto/perkvpb"
)

const (
	// maxChangePageSize is below the message size that gRPC libraries accept by default. Only a single change exceeds it.
	maxChangePageSize = 3 << 20
	minBacklogSize    = 1 << 20
	changeOverhead    = 32 // It bounds the tags, the lengths and the timestamp of an encoded pb.Change.
)

// changeFeed divides the batches of client.WatchChanges into messages. One call uses it at a time.
//
// A goroutine runs the iteration, so that it outlasts a call that times out. The loop body ends only when a call requests what
// follows the batch. The goroutine never changes the hold, which therefore lasts as the last call has asked.
type changeFeed struct {
	database  *client.Client
	monitor   *feed.Monitor
	position  feedPosition // Of the next message.
	batches   chan client.ChangeBatch
	processed chan struct{}
	failed    chan struct{} // Closed after failure is set.
	failure   error
	batchSize atomic.Int64 // The memory of the last batch.
	cancel    context.CancelFunc
	idleTimer *time.Timer // Set while the feed is parked.

	batch       client.ChangeBatch // The part of the last batch that has not been sent.
	seekTS      client.Timestamp   // Other feeds have sent the changes up to it.
	hasBatch    bool               // The loop body of that batch has not ended.
	isPageDue   bool               // The last message of that batch has not been sent.
	isSkipDue   bool               // The changes of the first request's skip_count have not arrived yet.
	hasResolved bool               // The last message has ended a batch.
	hasFailed   bool               // A call has received an error that ends the feed.
}

// newChangeFeed returns a feed, and the function that its goroutine runs.
func newChangeFeed(database *client.Client, position feedPosition) (_ *changeFeed, run func()) {
	monitor := feed.NewMonitor(position.holdName)
	ctx, cancel := context.WithCancel(feed.WithMonitor(context.Background(), monitor))
	f := &changeFeed{
		database: database, monitor: monitor, position: position, batches: make(chan client.ChangeBatch, 1),
		processed: make(chan struct{}, 1), failed: make(chan struct{}), cancel: cancel, isSkipDue: position.skipCount > 0,
	}
	return f, func() {
		for batch, err := range database.WatchChanges(ctx, []byte(position.startKey), []byte(position.endKey), position.options) {
			if err != nil {
				f.failure = err
				close(f.failed)
				return
			}
			size := 0
			for _, change := range batch.Changes {
				size += measureChange(change)
			}
			f.batchSize.Store(int64(size))
			f.batches <- batch
			select {
			case <-f.processed:
			case <-ctx.Done():
				return
			}
		}
	}
}

func measureChange(change client.Change) int {
	return len(change.Key) + len(change.Value) + len(change.PreviousValue) + changeOverhead
}

// hasEnded reports whether the feed has failed, or its last message had the request's until_ts.
func (f *changeFeed) hasEnded() bool {
	return f.hasFailed || f.hasResolved && f.position.options.After == f.position.options.Until
}

// readPage returns the next message. If ctx ends first, that message repeats the position, unless the feed is stalled. A holdTTL
// that is not 0 makes the hold of the position last that long after the call, and requires a ctx with a deadline.
func (f *changeFeed) readPage(ctx context.Context, holdTTL time.Duration) (*pb.WatchResponse, error) {
	var err error
	if holdTTL == 0 {
		err = f.awaitBatch(ctx)
	} else {
		err = f.awaitBatchWithHold(ctx, holdTTL)
	}
	switch {
	case err != nil:
		return nil, err
	case f.isPageDue:
		changes := f.batch.Changes[:countPageChanges(f.batch.Changes)]
		f.batch.Changes = f.batch.Changes[len(changes):]
		f.advancePosition(changes)
		return f.newPage(changes), nil
	case f.position.options.After == 0:
		return nil, f.failStart(ctx)
	}
	if err := f.monitor.CheckProgress(); err != nil {
		return nil, fmt.Errorf("%w: %w", client.ErrUnavailable, err)
	}
	return f.newPage(nil), nil
}

// failStart returns the error of a call whose ctx has ended before the feed had a cursor.
func (f *changeFeed) failStart(ctx context.Context) error {
	f.hasFailed = true
	return fmt.Errorf("%w: the feed has not resolved its first timestamp: %w", client.ErrUnavailable, cmp.Or(f.monitor.CheckProgress(), ctx.Err()))
}

// errFeedBehindCursor reports the failure of a feed that has not reached the cursor to which it was moved. GC may have passed only its own cursor.
var errFeedBehindCursor = fmt.Errorf("%w: the gateway's backlog from an earlier cursor has failed: repeat the request", client.ErrUnavailable)

// takeFailure returns the error that has ended the goroutine.
func (f *changeFeed) takeFailure() error {
	f.hasFailed = true
	if f.batch.ResolvedTS < f.seekTS {
		return errFeedBehindCursor
	}
	return f.failure
}

// awaitBatch returns nil once isPageDue is set, or ctx has ended.
func (f *changeFeed) awaitBatch(ctx context.Context) error {
	for !f.isPageDue || f.batch.ResolvedTS <= f.seekTS {
		if f.hasBatch {
			f.hasBatch, f.isPageDue, f.batch.Changes = false, false, nil
			f.processed <- struct{}{}
		}
		select {
		case f.batch = <-f.batches:
			f.hasBatch, f.isPageDue = true, true
		case <-f.failed:
			return f.takeFailure()
		case <-ctx.Done():
			return nil
		}
	}
	for len(f.batch.Changes) > 0 && f.batch.Changes[0].CommitTS <= f.seekTS {
		f.batch.Changes = f.batch.Changes[1:]
	}
	err := f.skipChanges()
	f.hasFailed = err != nil
	return err
}

// awaitBatchWithHold is awaitBatch for a call that moves the hold to its position, and renews it while it waits.
func (f *changeFeed) awaitBatchWithHold(ctx context.Context, holdTTL time.Duration) error {
	select {
	case <-f.monitor.GetStartChannel(): // An invalid request must not move the hold.
	case <-f.failed:
		return f.takeFailure()
	case <-ctx.Done():
		return f.failStart(ctx)
	}
	heldTS := cmp.Or(f.position.options.After, client.Timestamp(f.monitor.GetFirstCursor()))
	interval, renewalTTL := feed.PlanHoldRenewal(holdTTL)
	deadline, _ := ctx.Deadline()
	ctx = feed.WithCursorHold(ctx, uint64(f.position.options.Until))
	ctx = metaclient.WithUnorderedCall(ctx, &perkvpb.UnorderedHoldCall{IsPresent: f.position.options.After == 0, TtlMs: uint64(holdTTL.Milliseconds())})
	for {
		renewalTime := time.Now()
		if err := f.database.CreateHold(ctx, f.position.holdName, heldTS, renewalTTL); err != nil {
			f.hasFailed = f.position.options.After == 0 // The next such request means a later time.
			return fmt.Errorf("set the hold %.64q: %w", f.position.holdName, err)
		}
		if deadline.Sub(renewalTime) <= interval {
			return f.awaitBatch(ctx)
		}
		// The next renewal keeps at least half an interval before the deadline.
		waitContext, cancel := context.WithTimeout(ctx, min(interval, time.Until(deadline)/2))
		err := f.awaitBatch(waitContext)
		cancel()
		if err != nil || f.isPageDue || ctx.Err() != nil {
			return err
		}
	}
}

// seekPosition reports whether f is at position, or has moved there. It moves forward within a commit of which other gateways have
// sent a part.
func (f *changeFeed) seekPosition(position feedPosition) bool {
	if f.position == position {
		return true
	}
	changes, sentCount := f.batch.Changes, int(position.skipCount)-int(f.position.skipCount)
	if !f.position.hasSameConsumer(position) || f.position.options != position.options || f.position.skipCount == 0 ||
		f.isSkipDue || sentCount < 0 || sentCount >= len(changes) || changes[sentCount].CommitTS != changes[0].CommitTS {
		return false
	}
	f.position, f.batch.Changes = position, changes[sentCount:]
	return true
}

// hasBacklog reports whether a new feed at the position of f would repeat much work: f has sorted many changes, or its last call has ended
// during a read.
func (f *changeFeed) hasBacklog() bool {
	return !f.hasBatch || f.monitor.GetSortedSize() >= minBacklogSize
}

// hasBacklogAt reports whether position lies ahead of f, within its backlog. Callers without a hold look alike, so a position that
// skips most of a long backlog counts as that of another caller. A new feed then reads only the smaller part.
func (f *changeFeed) hasBacklogAt(position feedPosition) bool {
	current, requested := f.position.options, position.options
	skippedTime := requested.After.GetTime().Sub(current.After.GetTime())
	remainingTime := client.Timestamp(f.monitor.GetIntervalEnd()).GetTime().Sub(requested.After.GetTime())
	if position.holdName == "" && skippedTime > max(remainingTime, time.Second) {
		return false
	}
	return f.hasBacklog() && f.position.hasSameConsumer(position) && current.Until == requested.Until &&
		current.After != 0 && current.After < requested.After && uint64(requested.After) < f.monitor.GetIntervalEnd()
}

// seekInBacklog moves f to position, for which hasBacklogAt holds. The next awaitBatch drops the changes before it.
func (f *changeFeed) seekInBacklog(position feedPosition) {
	f.position, f.seekTS, f.isSkipDue, f.hasResolved = position, position.options.After, position.skipCount > 0, false
}

// skipChanges drops the part of the first commit that the caller has received from another feed.
func (f *changeFeed) skipChanges() error {
	changes, skipCount := f.batch.Changes, int(f.position.skipCount)
	if !f.isSkipDue || len(changes) == 0 {
		return nil
	}
	if skipCount >= len(changes) || changes[skipCount].CommitTS != changes[0].CommitTS {
		return fmt.Errorf("%w: skip_count=%d: expected the pending_count of the message that had this after_ts as its resolved_ts",
			client.ErrInvalidArgument, skipCount)
	}
	f.batch.Changes, f.isSkipDue = changes[skipCount:], false
	return nil
}

// countPageChanges returns how many of changes the next message holds: whole commits, or else a part of the first one.
func countPageChanges(changes []client.Change) int {
	wholeCount, size := 0, 0
	for index, change := range changes {
		if index > 0 && change.CommitTS != changes[index-1].CommitTS {
			wholeCount = index
		}
		size += measureChange(change)
		if size > maxChangePageSize {
			return cmp.Or(wholeCount, max(index, 1))
		}
	}
	return len(changes)
}

// advancePosition follows the removal of sent from f.batch.
func (f *changeFeed) advancePosition(sent []client.Change) {
	position, unsent := &f.position, f.batch.Changes
	f.hasResolved, f.isPageDue = len(unsent) == 0, len(unsent) > 0
	switch {
	case len(unsent) == 0:
		position.options.After, f.batch.Changes = f.batch.ResolvedTS, nil
		if !f.isSkipDue {
			position.skipCount = 0
		}
	case unsent[0].CommitTS == sent[len(sent)-1].CommitTS:
		position.options.After, position.skipCount = unsent[0].CommitTS-1, position.skipCount+uint32(len(sent))
	default:
		position.options.After, position.skipCount = sent[len(sent)-1].CommitTS, 0
	}
}

func (f *changeFeed) newPage(changes []client.Change) *pb.WatchResponse {
	page := &pb.WatchResponse{
		ResolvedTs: uint64(f.position.options.After), PendingCount: f.position.skipCount, Changes: make([]*pb.Change, len(changes)),
		ClusterId: f.position.options.ClusterID,
	}
	messages := make([]pb.Change, len(changes))
	for index, change := range changes {
		message := &messages[index]
		message.Key, message.Value, message.PreviousValue = change.Key, change.Value, change.PreviousValue
		message.IsDeleted, message.CommitTs = change.IsDeleted, uint64(change.CommitTS)
		page.Changes[index] = message
	}
	return page
}
