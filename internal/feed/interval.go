package feed

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/routing"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const (
	maxParallelRequestCount = 32 // It bounds the pages in flight.
	// maxStoreRequestCount bounds the requests in flight to a store that has more than one page of changes.
	maxStoreRequestCount = 4
	maxRequestKeySize    = 1 << 20
)

var errMalformedPage = errors.New("a store sent a malformed page of changes")

// routedSpan is an unread span inside one cached range.
type routedSpan struct {
	span  *pb.ChangeSpan
	route *routing.Route
}

// intervalRead is the state of one call of ReadInterval.
type intervalRead struct {
	feed             *Feed
	afterTS, untilTS kv.Timestamp
	readers          *errgroup.Group // It runs readStore.

	mutex       sync.Mutex // It serializes addBlock, and guards the fields below it.
	addBlock    func(block []byte) error
	failedSpans []*pb.ChangeSpan
	lastFailure error
}

// ReadInterval passes each change in (afterTS, untilTS] to addBlock exactly once, in change blocks of package kv, which
// addBlock may retain. The oracle has reached untilTS. One request to each store covers all of its ranges, unless they
// fill a page. It retries routing errors and failovers until ctx ends.
func (f *Feed) ReadInterval(ctx context.Context, afterTS, untilTS kv.Timestamp, addBlock func(block []byte) error) error {
	if !kv.IsBeforeEnd(f.config.StartKey, f.config.EndKey) {
		return nil
	}
	if f.startTS == 0 {
		startTS, err := f.fetchTimestamp(ctx)
		if err != nil {
			return err
		}
		f.firstAfterTS, f.startTS = afterTS, cmp.Or(f.config.StartTS, startTS)
	}
	defer f.config.Monitor.clearLockWaits()
	read := &intervalRead{feed: f, afterTS: afterTS, untilTS: untilTS, addBlock: addBlock}
	spans, backoff := []*pb.ChangeSpan{{StartKey: f.config.StartKey, EndKey: f.config.EndKey}}, routing.NewBackoff()
	for isFirstAttempt := true; ; isFirstAttempt = false {
		spansByStore, spanCount, err := f.routeSpans(ctx, spans)
		if err != nil {
			return err
		}
		if isFirstAttempt {
			f.rangeCount = spanCount
			f.stores.Store(new(slices.Collect(maps.Keys(spansByStore))))
		}
		readers, readerContext := errgroup.WithContext(ctx)
		readers.SetLimit(maxParallelRequestCount)
		read.readers = readers
		for store, storeSpans := range spansByStore {
			readers.Go(func() error { return read.readStore(readerContext, store, storeSpans, maxStoreRequestCount) })
		}
		if err := readers.Wait(); err != nil && ctx.Err() == nil || err == nil && len(read.failedSpans) == 0 {
			return err
		}
		f.config.Monitor.recordSpanResult(read.lastFailure)
		if backoff.Wait(ctx) != nil {
			return retry.NewError(ctx, fmt.Sprintf("read the changes after timestamp %d", afterTS), read.lastFailure)
		}
		spans, read.failedSpans = read.failedSpans, nil
	}
}

// routeSpans divides spans at the bounds of ranges, and groups the parts by presumed leader.
func (f *Feed) routeSpans(ctx context.Context, spans []*pb.ChangeSpan) (
	spansByStore map[routing.Store][]routedSpan, spanCount int, err error,
) {
	spansByStore = make(map[routing.Store][]routedSpan)
	for _, span := range spans {
		for span != nil {
			f.config.Monitor.BeginMetaCall()
			route, err := f.router.LocateKey(ctx, span.StartKey)
			f.config.Monitor.EndMetaCall()
			if err != nil {
				return nil, 0, err
			}
			part := span
			span = nil
			if !kv.ContainsEndKey(route.Range, part.EndKey) {
				span = &pb.ChangeSpan{StartKey: route.Range.EndKey, EndKey: part.EndKey}
				part.EndKey = route.Range.EndKey
			}
			store := route.GetTarget()
			spansByStore[store] = append(spansByStore[store], routedSpan{part, route})
			spanCount++
		}
	}
	return spansByStore, spanCount, nil
}

// readStore reads spans from store, page by page, with up to requestCount requests in flight. It leaves the spans that need
// another route in r.failedSpans.
func (r *intervalRead) readStore(ctx context.Context, store routing.Store, spans []routedSpan, requestCount int) error {
	maxSpanCount := kv.MaxChangeSpanCount
	for len(spans) > 0 {
		request, response := r.newRequest(spans[:min(len(spans), maxSpanCount)]), new(pb.ReadChangesResponse)
		err := r.feed.router.CallStore(ctx, store, transport.MethodReadChanges, request, response)
		if err != nil {
			if ctx.Err() != nil {
				return ctx.Err()
			}
			return r.recordFailure(store, err, spans...)
		}
		unread, err := r.addPage(store, spans[:len(request.Spans)], response)
		if err != nil {
			return err
		}
		spans = spans[int(response.SpanCount)-len(unread):]
		copy(spans, unread)
		// The store confirms every span of a request, so one that it does not reach is a waste.
		maxSpanCount = min(2*int(response.SpanCount), kv.MaxChangeSpanCount)

		half, halfRequestCount := spans[len(spans)/2:], requestCount/2
		if len(spans) > 1 && requestCount > 1 && r.readers.TryGo(func() error { return r.readStore(ctx, store, half, halfRequestCount) }) {
			spans, requestCount = spans[:len(spans)/2], halfRequestCount
		}
	}
	return nil
}

// addPage handles the response of store for spans. It returns the parts of the covered spans that store must still read.
func (r *intervalRead) addPage(store routing.Store, spans []routedSpan, response *pb.ReadChangesResponse) (unread []routedSpan, err error) {
	if response.SpanCount == 0 || int(response.SpanCount) > len(spans) {
		return nil, errMalformedPage
	}
	if response.IsFenced {
		r.feed.isFenced.Store(true)
	}
	r.feed.leaderships.recordPage(spans, response.LeadershipIds)
	remainders := response.Remainders
	for index, covered := range spans[:response.SpanCount] {
		var remainder *pb.ChangeSpanRemainder
		if len(remainders) > 0 && int(remainders[0].SpanIndex) == index && remainders[0].Span != nil {
			remainder, remainders = remainders[0], remainders[1:]
		}
		r.feed.config.Monitor.recordLockWait(covered.span.StartKey, remainder.GetBlockingLock())
		if remainder != nil {
			covered.span = remainder.Span
			if remainder.Error != nil {
				err = cmp.Or(err, r.recordFailure(store, remainder.Error, covered))
				continue
			}
			unread = append(unread, covered)
		}
		_ = r.feed.router.RecordResult(covered.route, store, nil) // It returns nil for a success.
		r.feed.config.Monitor.recordSpanResult(nil)
	}
	if len(remainders) > 0 {
		return nil, errMalformedPage
	}
	if err != nil || len(response.Changes) == 0 {
		return unread, err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return unread, r.addBlock(response.Changes)
}

// newRequest returns the request for a non-empty prefix of spans.
func (r *intervalRead) newRequest(spans []routedSpan) *pb.ReadChangesRequest {
	request := &pb.ReadChangesRequest{
		AfterTs: r.afterTS, UntilTs: r.untilTS, IncludesPreviousValue: r.feed.config.IncludesPreviousValue,
		ConsumerId: r.feed.consumerID, ConsumerName: r.feed.config.ConsumerName, Spans: make([]*pb.ChangeSpan, 0, len(spans)),
		FirstAfterTs: r.feed.firstAfterTS, FeedStartTs: r.feed.startTS, IncludesLeadershipIds: r.feed.config.ConfirmRead != nil,
	}
	for keySize := 0; len(request.Spans) < len(spans) && keySize < maxRequestKeySize; {
		span := spans[len(request.Spans)].span
		request.Spans, keySize = append(request.Spans, span), keySize+len(span.StartKey)+len(span.EndKey)
	}
	return request
}

// recordFailure schedules another attempt for spans, which failed on store with err. It returns an error that none can cure.
func (r *intervalRead) recordFailure(store routing.Store, err error, spans ...routedSpan) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, failed := range spans {
		r.lastFailure = r.feed.router.RecordResult(failed.route, store, err)
		if !routing.IsTransient(r.lastFailure) {
			return r.lastFailure
		}
		r.failedSpans = append(r.failedSpans, failed.span)
	}
	return nil
}
