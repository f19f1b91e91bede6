package gateway

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/perkv/perkv/client"
	pb "github.com/perkv/perkv/proto/gateway"
)

const (
	// maxChangePageSize is below the message size that gRPC libraries accept by default. Only a single change exceeds it.
	maxChangePageSize = 3 << 20
	changeOverhead    = 32 // It bounds the tags, the lengths and the timestamp of an encoded pb.Change.
)

// feedResult is one step of client.WatchChanges.
type feedResult struct {
	batch client.ChangeBatch
	err   error
}

// changeFeed divides the batches of client.WatchChanges into messages. One call uses it at a time.
//
// A goroutine runs the iteration, so that it outlasts a call that times out. The loop body ends, and the hold moves, only
// when a call requests what follows the batch.
type changeFeed struct {
	position  feedPosition // Of the next message.
	results   chan feedResult
	processed chan struct{}
	cancel    context.CancelFunc
	idleTimer *time.Timer // Set while the feed is parked.

	batch       client.ChangeBatch // The part of the last batch that has not been sent.
	hasBatch    bool               // The loop body of that batch has not ended.
	isSkipDue   bool               // The changes of the first request's skip_count have not arrived yet.
	hasResolved bool               // The last message has ended a batch.
}

// newChangeFeed returns a feed, and the function that its goroutine runs.
func newChangeFeed(database *client.Client, position feedPosition) (_ *changeFeed, run func()) {
	ctx, cancel := context.WithCancel(context.Background())
	f := &changeFeed{
		position: position, results: make(chan feedResult, 1), processed: make(chan struct{}, 1), cancel: cancel,
		isSkipDue: position.skipCount > 0,
	}
	return f, func() {
		for batch, err := range database.WatchChanges(ctx, []byte(position.startKey), []byte(position.endKey), position.options) {
			f.results <- feedResult{batch, err}
			select {
			case <-f.processed:
			case <-ctx.Done():
				return
			}
		}
	}
}

// hasEnded reports whether the last message had the request's until_ts.
func (f *changeFeed) hasEnded() bool {
	return f.hasResolved && f.position.options.After == f.position.options.Until
}

// readPage returns the next message. If ctx ends first, that message repeats the position.
func (f *changeFeed) readPage(ctx context.Context) (*pb.WatchResponse, error) {
	if len(f.batch.Changes) == 0 {
		if f.hasBatch {
			f.hasBatch = false
			f.processed <- struct{}{}
		}
		select {
		case result := <-f.results:
			if result.err != nil {
				return nil, result.err
			}
			f.batch, f.hasBatch = result.batch, true
		case <-ctx.Done():
			if f.position.options.After == 0 {
				return nil, fmt.Errorf("%w: the feed has not resolved its first timestamp: %w", client.ErrUnavailable, ctx.Err())
			}
			return f.newPage(nil), nil
		}
		if err := f.skipChanges(); err != nil {
			return nil, err
		}
	}
	changes := f.batch.Changes[:countPageChanges(f.batch.Changes)]
	f.batch.Changes = f.batch.Changes[len(changes):]
	f.advancePosition(changes)
	return f.newPage(changes), nil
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
		size += len(change.Key) + len(change.Value) + len(change.PreviousValue) + changeOverhead
		if size > maxChangePageSize {
			return cmp.Or(wholeCount, max(index, 1))
		}
	}
	return len(changes)
}

// advancePosition follows the removal of sent from f.batch.
func (f *changeFeed) advancePosition(sent []client.Change) {
	position, unsent := &f.position, f.batch.Changes
	f.hasResolved = len(unsent) == 0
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
