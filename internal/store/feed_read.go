package store

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/mvcc"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// A request for changes is a read at its until_ts, in many ranges at once. It passes a lock under the same rules as a
// scan does, so the versions at or below until_ts are final when it reads them. See journal/change-feed.md.

const (
	// changeLockTimeout bounds the time for which one request resolves locks. The next request continues that work.
	changeLockTimeout     = time.Second
	changeLogTrimInterval = time.Second
	// confirmedSpanCount bounds the confirmations that are requested at once, because those of reads wait behind them.
	confirmedSpanCount = 256
)

// startFeed begins to serve change feeds.
func (s *store) startFeed() {
	metrics, processID := newFeedMetrics(s.metrics, s.engine), rand.Uint64()
	transport.Handle(s.listener, transport.MethodReadChanges, transport.Handler[pb.ReadChangesRequest, pb.ReadChangesResponse]{
		ServeWithMemory: func(
			ctx context.Context, request *pb.ReadChangesRequest, response *pb.ReadChangesResponse, memory *transport.ReplyMemory,
		) error {
			read := changeRead{store: s, metrics: metrics, request: request, response: response, memory: memory, processID: processID}
			return read.serveRequest(ctx)
		},
	})
	s.runPeriodically(changeLogTrimInterval, func() {
		s.engine.TrimChangeLogs()
		metrics.expireConsumers()
	})
}

// changeRead serves one request for changes.
type changeRead struct {
	store    *store
	metrics  *feedMetrics
	request  *pb.ReadChangesRequest
	response *pb.ReadChangesResponse
	memory   *transport.ReplyMemory
	spans    []changeSpanState // One for each of request.Spans.
	// processID is random, because old disks can repeat a term.
	processID uint64
}

// changeSpanState is the result of resolving a span. If err is nil, view has every version at or below until_ts.
type changeSpanState struct {
	view         *rangeView
	confirmation *waiter
	hasLocks     bool
	blockingLock *pb.BlockingLock // Set if changeLockTimeout has ended the wait for it.
	err          error
}

func (c *changeRead) serveRequest(ctx context.Context) error {
	if c.request.IsCursorReport {
		c.metrics.recordRequest(c.request)
		return nil
	}
	if err := validateChangeRequest(c.request); err != nil {
		return err
	}
	if err := c.store.checkSafePoint(c.request.AfterTs); err != nil {
		return err
	}
	defer c.store.exemptRequest()() // It mostly waits, for locks or for its share of the processors.
	c.metrics.recordRequest(c.request)
	c.spans = make([]changeSpanState, len(c.request.Spans))
	for index := 0; index < len(c.spans); index += confirmedSpanCount {
		c.confirmSpans(ctx, index, min(index+confirmedSpanCount, len(c.spans)))
	}
	c.resolveLocks(ctx)
	for size := mvcc.ChangePageSize; ; {
		if err := c.memory.Reserve(ctx, size); err != nil {
			return err
		}
		err := c.fillPage()
		excess, isExcess := errors.AsType[*mvcc.SizeError](err)
		if !isExcess {
			if err != nil {
				return c.store.checkEngineError(err)
			}
			return c.store.checkSafePoint(c.request.AfterTs)
		}
		size = excess.Size
	}
}

func validateChangeRequest(request *pb.ReadChangesRequest) error {
	if request.AfterTs > request.UntilTs || len(request.Spans) == 0 || len(request.Spans) > kv.MaxChangeSpanCount {
		return kv.NewError(pb.Code_CODE_INVALID_ARGUMENT,
			"request has after_ts=%d, until_ts=%d and %d spans: expected after_ts <= until_ts, and 1 to %d spans",
			request.AfterTs, request.UntilTs, len(request.Spans), kv.MaxChangeSpanCount)
	}
	for _, span := range request.Spans {
		if !kv.IsBeforeEnd(span.GetStartKey(), span.GetEndKey()) {
			return kv.NewError(pb.Code_CODE_INVALID_ARGUMENT, "span [%.64q, %.64q) is empty", span.StartKey, span.EndKey)
		}
	}
	return nil
}

// checkRecoveryWindows rejects a consumer that may have received commits which a recovery of descriptor has given up, or may have
// missed commits which it has added. A feed that starts afterwards, at or before complete_ts, reads the recovered history only.
func checkRecoveryWindows(request *pb.ReadChangesRequest, descriptor *pb.RangeDescriptor) error {
	for _, window := range descriptor.RecoveryWindows {
		if request.FeedStartTs <= window.RebuildTs || request.FirstAfterTs > window.CompleteTs && request.FirstAfterTs <= window.RebuildTs {
			return kv.NewError(pb.Code_CODE_SNAPSHOT_TOO_OLD, "a recovery has rebuilt the keys [%.64q, %.64q), so the changes that the "+
				"feed has delivered between complete_ts=%d and timestamp %d may differ from the data: start again from a new snapshot, "+
				"or from the state at complete_ts", descriptor.StartKey, descriptor.EndKey, window.CompleteTs, window.RebuildTs)
		}
	}
	return nil
}

// confirmSpans finds the leader of each span in [startIndex, endIndex), and has a quorum confirm it. The confirmations
// share their messages.
func (c *changeRead) confirmSpans(ctx context.Context, startIndex, endIndex int) {
	options := mvcc.ReadOptions{ReadTS: c.request.UntilTs}
	for index := startIndex; index < endIndex; index++ {
		span, state := c.request.Spans[index], &c.spans[index]
		state.view, state.err = c.store.findLeader(ctx, span.StartKey)
		if state.err != nil {
			continue
		}
		if descriptor := state.view.descriptor; !kv.ContainsEndKey(descriptor, span.EndKey) {
			state.err = c.store.newRangeMismatchError(state.view, c.store.replicas.findByKey(descriptor.EndKey))
			continue
		}
		// An empty interval, with which a restore resolves its locks, reveals no row. The response itself reports a fence.
		restoreErr := state.view.checkRestoreRead(c.request.AfterTs == c.request.UntilTs, true)
		if state.err = cmp.Or(checkRecoveryWindows(c.request, state.view.descriptor), restoreErr); state.err != nil {
			continue
		}
		state.confirmation = state.view.startConfirmation()
		state.hasLocks = len(state.view.columns.FindBlockingLocks(span.StartKey, span.EndKey, options)) > 0
		if !state.view.isCurrent() {
			state.err = errViewChanged
		}
	}
	for index := startIndex; index < endIndex; index++ {
		if state := &c.spans[index]; state.confirmation != nil {
			state.err = cmp.Or(state.view.awaitResult(state.confirmation), state.err)
		}
	}
}

// resolveLocks waits until no lock of the confirmed spans can commit at or before until_ts.
func (c *changeRead) resolveLocks(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, changeLockTimeout)
	defer cancel()
	var ranges errgroup.Group
	ranges.SetLimit(maxParallelRanges)
	for index, span := range c.request.Spans {
		if state := &c.spans[index]; state.err == nil && state.hasLocks {
			ranges.Go(func() error {
				state.blockingLock, state.err = c.resolveSpanLocks(ctx, state.view, span)
				return nil
			})
		}
	}
	_ = ranges.Wait() // Each span has its own error.
}

func (c *changeRead) resolveSpanLocks(ctx context.Context, view *rangeView, span *pb.ChangeSpan) (*pb.BlockingLock, error) {
	var firstLock *pb.BlockingLock
	startKey, err := span.StartKey, ctx.Err()
	if err == nil {
		options := mvcc.ReadOptions{ReadTS: c.request.UntilTs}
		err = view.runRead(ctx, c.memory, options, func(options mvcc.ReadOptions) ([]*mvcc.Lock, error) {
			locks := view.columns.FindBlockingLocks(startKey, span.EndKey, options)
			if len(locks) > 0 {
				startKey = locks[0].Key // A lock that appears below it commits after until_ts.
				firstLock = &pb.BlockingLock{Key: locks[0].Key, PrimaryKey: locks[0].PrimaryKey, StartTs: locks[0].StartTS}
			}
			return locks, nil
		})
	}
	if err != nil && ctx.Err() != nil {
		return firstLock, errViewChanged // The span is requested again, without a change of its route.
	}
	return nil, err
}

// fillPage sets the response to the changes of the resolved spans, until the page is full. From the first span that needs a
// scan, it runs as background work.
func (c *changeRead) fillPage() error {
	page := mvcc.ChangePage{Request: c.request, MaxSize: c.memory.GetSize()}
	defer page.Close()
	c.response.Reset()
	err := c.readSpans(&page)
	if errors.Is(err, mvcc.ErrScanRequired) {
		page.MayScan = true
		c.store.runFeedScan(func() { err = c.readSpans(&page) })
	}
	c.response.Changes = page.Data
	c.metrics.recordPage(&page)
	return err
}

// readSpans adds the spans that follow those of the response.
func (c *changeRead) readSpans(page *mvcc.ChangePage) error {
	remainderSize := 0
	for index := c.response.SpanCount; int(index) < len(c.spans); index++ {
		span, state, previousSize := c.request.Spans[index], &c.spans[index], len(page.Data)
		if index%confirmedSpanCount == confirmedSpanCount-1 {
			runtime.Gosched()
		}
		var unread *pb.ChangeSpan
		if state.err == nil {
			c.response.IsFenced = c.response.IsFenced || state.view.descriptor.Restore.GetPhase() == pb.RestorePhase_RESTORE_PHASE_REPLACED
			var err error
			unread, err = page.ReadSpan(state.view.columns, span)
			if !state.view.holdsSpan(span) {
				page.Data, state.err = page.Data[:previousSize], errViewChanged
			} else if err != nil {
				return err
			}
		}
		c.response.SpanCount++
		if c.request.IncludesLeadershipIds {
			c.response.LeadershipIds = append(c.response.LeadershipIds, c.getLeadershipID(state))
		}
		if state.err == nil && unread == nil {
			continue
		}
		remainder := &pb.ChangeSpanRemainder{SpanIndex: index, Span: unread}
		if state.err != nil {
			remainder.Span, remainder.BlockingLock = span, state.blockingLock
			if !errors.Is(state.err, errViewChanged) {
				remainder.Error = kv.ConvertError(state.err)
			}
		}
		c.response.Remainders = append(c.response.Remainders, remainder)
		remainderSize += remainder.SizeVT()
		if unread != nil || remainderSize > mvcc.ChangePageSize {
			break
		}
	}
	return nil
}

// getLeadershipID returns the element of ReadChangesResponse.leadership_ids for a span.
func (c *changeRead) getLeadershipID(state *changeSpanState) uint64 {
	if state.err != nil {
		return 0
	}
	return c.processID + state.view.leadership.Term
}

// holdsSpan reports whether the replica of v has held the data of span without interruption since v. Unlike isCurrent, it
// tolerates bulk loads, which commit after a resolved timestamp and would otherwise invalidate every long page.
func (v *rangeView) holdsSpan(span *pb.ChangeSpan) bool {
	current := v.view.Load()
	return current.leadership == v.leadership && kv.ContainsEndKey(current.descriptor, span.EndKey)
}
