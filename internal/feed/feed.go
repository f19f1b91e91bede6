// Package feed is the consumer's side of the change feed. See docs/change-feed.md.
//
// A feed is a series of reads of adjacent intervals (afterTS, untilTS] of commit timestamps. A store serves such a read
// under the rules of a snapshot read at untilTS, and keeps no cursor. ReadInterval returns the changes of one interval
// in no order. Watch selects the intervals, and sorts their changes.
//
// Invariants:
//  1. The changes of an interval are the difference between the snapshots at its ends, whichever leaders served them.
//  2. No change of an interval is delivered before every span has been read. A failed interval is repeated or shortened.
//  3. Nothing is read while the consumer runs, so a slow one causes no buffering.
package feed

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/metaclient"
	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/routing"
	"github.com/perkv/perkv/internal/version"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const (
	// The time between two reads grows with the number of ranges, so that their confirmations take a fixed share of a core.
	minPollInterval, maxPollInterval = 100 * time.Millisecond, 400 * time.Millisecond
	pollIntervalPerRange             = 25 * time.Microsecond
	// lockReleaseDelay is the age of untilTS when it is read. The locks that may commit at or before it are then usually gone.
	lockReleaseDelay = 40 * time.Millisecond

	defaultMemoryLimit = 32 << 20
	defaultSpillLimit  = 4 << 30

	// After an interval had to be shortened, the next ones grow by intervalGrowth while that factor would still fit.
	intervalGrowth = 4
	minGrownLength = kv.Timestamp(1000) << kv.LogicalBits
)

var errFenced = kv.NewError(pb.Code_CODE_UNAVAILABLE,
	"`perkv promote` has replaced this cluster: watch the cluster that `perkv status` names, from a new snapshot")

// Config selects the changes of a Feed.
type Config struct {
	StartKey, EndKey      []byte // An empty EndKey is unbounded.
	IncludesPreviousValue bool
	ConsumerName          string // For the metrics of the stores.
	// A recovery of the span after StartTS ends the feed with CODE_SNAPSHOT_TOO_OLD. 0 selects the time of the first read.
	StartTS kv.Timestamp
	Monitor *Monitor // It may be nil.
	// EndsAtFence makes Watch fail once it has delivered the commits of a cluster that a promotion has fenced. It then resolves no
	// timestamp after the last of them, other than untilTS. The successor's safe point is above every such cursor.
	EndsAtFence bool
	// ConfirmRead, which may be nil, runs between the read of an interval and its delivery, if it has changes or newLeaderSpans is not empty.
	// Its failure ends Watch. Only the ranges of those spans may have lost a commit that the feed read before the previous call.
	ConfirmRead func(ctx context.Context, newLeaderSpans KeySpans) error

	// Watch sorts up to MemoryLimit bytes in memory, and up to SpillLimit bytes in a temporary file. Beyond both it reads a
	// shorter interval. 0 selects a default, and a negative SpillLimit disables the file.
	MemoryLimit, SpillLimit int64
}

// Feed reads the changes of one span. It is not safe for concurrent use.
type Feed struct {
	router     *routing.Router
	meta       *metaclient.Client
	config     Config
	consumerID uint64
	rangeCount int // In the span, as of the last read.
	// The first read sets these. The stores compare them with the recoveries of their ranges.
	firstAfterTS, startTS kv.Timestamp
	isFenced              atomic.Bool       // A store or meta has reported the fence of a promotion.
	leaderships           leadershipTracker // Only for ConfirmRead.

	cursorTS atomic.Uint64                   // The ResolvedTS of the last batch that the consumer of Watch has finished.
	stores   atomic.Pointer[[]routing.Store] // The presumed leaders of the span, as of the last read.
}

// NewFeed returns a Feed, or an error if the cluster's version has no change feed.
func NewFeed(router *routing.Router, meta *metaclient.Client, config Config) (*Feed, error) {
	if !version.DecodePair(meta.GetCluster().GetClusterVersion()).Active.Includes(version.ChangeFeed) {
		return nil, kv.NewError(pb.Code_CODE_UNAVAILABLE,
			"the change feed requires a finalized upgrade: run `perkv upgrade finalize`, which clients notice within 5s")
	}
	config.MemoryLimit, config.SpillLimit = cmp.Or(config.MemoryLimit, defaultMemoryLimit), cmp.Or(config.SpillLimit, defaultSpillLimit)
	config.Monitor = cmp.Or(config.Monitor, NewMonitor(""))
	config.ConsumerName = cmp.Or(config.ConsumerName, config.Monitor.consumerName)
	f := &Feed{router: router, meta: meta, config: config, consumerID: rand.Uint64()}
	f.stores.Store(new([]routing.Store))
	return f, nil
}

// Batch holds whole commits, ordered by commit timestamp and then by key.
type Batch struct {
	Changes    []kv.Change
	ResolvedTS kv.Timestamp // Every change at or before it is in this batch or an earlier one.
}

// Watch passes the changes in (afterTS, untilTS] to deliver, and returns the first error of that or of a read. The oracle
// has reached afterTS. An untilTS of 0 is no end; otherwise it is the ResolvedTS of the last batch.
func (f *Feed) Watch(ctx context.Context, afterTS, untilTS kv.Timestamp, deliver func(Batch) error) error {
	f.config.Monitor.recordStart(afterTS)
	f.cursorTS.Store(afterTS)
	defer f.startCursorReports(ctx)()
	finalTS := cmp.Or(untilTS, ^kv.Timestamp(0))
	var maxLength kv.Timestamp  // Of the next interval. It is 0 unless the feed has more changes to read than it can sort.
	var overflowTS kv.Timestamp // The end that the last overflow has proposed.
	var capacity int64          // The size at which the last sort overflowed.
	for {
		startTime := time.Now()
		if f.meta.GetCluster().Lineage.GetSuccessorClusterId() != 0 { // The stores of cluster version 2 do not report it.
			f.isFenced.Store(true)
		}
		currentTS, err := f.fetchTimestamp(ctx)
		if err != nil {
			return err
		}
		endTS := min(currentTS, finalTS)
		if maxLength != 0 && endTS-afterTS > maxLength {
			// The end becomes a cursor. That of an overflow is a commit timestamp or its predecessor, and must not grow.
			if endTS = afterTS + maxLength; endTS != overflowTS {
				endTS = min(kv.AlignTimestamp(endTS, kv.GetTimestampBand(currentTS), 0), currentTS, finalTS)
			}
		} else {
			maxLength = 0
		}
		if endTS == currentTS {
			if err := retry.Sleep(ctx, lockReleaseDelay); err != nil {
				return err
			}
		}

		size, err := f.deliverInterval(ctx, afterTS, endTS, endTS == finalTS, deliver)
		if overflow, hasOverflowed := errors.AsType[*overflowError](err); hasOverflowed {
			maxLength, overflowTS, capacity = overflow.untilTS-afterTS, overflow.untilTS, size
			continue
		}
		if err != nil || endTS == finalTS {
			return err
		}
		if f.hasPassedFence() && endTS == currentTS {
			return errFenced
		}
		afterTS = endTS
		if maxLength == 0 {
			interval := min(max(time.Duration(f.rangeCount)*pollIntervalPerRange, minPollInterval), maxPollInterval)
			if err := retry.Sleep(ctx, interval-time.Since(startTime)); err != nil {
				return err
			}
		} else if size*intervalGrowth < capacity {
			maxLength = max(maxLength*intervalGrowth, minGrownLength)
		}
	}
}

func (f *Feed) hasPassedFence() bool { return f.config.EndsAtFence && f.isFenced.Load() }

// fetchTimestamp returns a new timestamp. The Monitor counts the wait for it.
func (f *Feed) fetchTimestamp(ctx context.Context) (kv.Timestamp, error) {
	f.config.Monitor.BeginMetaCall()
	defer f.config.Monitor.EndMetaCall()
	return f.meta.GetTimestamp(ctx)
}

// deliverInterval delivers the changes in (afterTS, untilTS], and returns the bytes that it has read. After an
// *overflowError it has delivered nothing. isFinal reports that the consumer has selected untilTS.
func (f *Feed) deliverInterval(ctx context.Context, afterTS, untilTS kv.Timestamp, isFinal bool, deliver func(Batch) error) (int64, error) {
	f.config.Monitor.intervalEndTS.Store(untilTS)
	sorter := newSorter(f.config, untilTS)
	defer sorter.closeFile()
	if err := f.ReadInterval(ctx, afterTS, untilTS, sorter.addBlock); err != nil {
		return sorter.totalSize, err
	}
	if spans := f.leaderships.takeNewLeaderSpans(); f.config.ConfirmRead != nil && (sorter.totalSize > 0 || len(spans) > 0) {
		if err := f.config.ConfirmRead(ctx, spans); err != nil {
			return sorter.totalSize, err
		}
	}
	f.config.Monitor.sortedSize.Store(min(sorter.totalSize, f.config.MemoryLimit))
	builder := batchBuilder{expectedCount: sorter.estimateChangeCount(targetBatchSize * 9 / 8), deliver: func(batch Batch) error {
		if err := ctx.Err(); err != nil {
			return err
		}
		if err := deliver(batch); err != nil {
			return err
		}
		f.cursorTS.Store(batch.ResolvedTS)
		return nil
	}}
	if err := sorter.visitChanges(builder.addChange); err != nil {
		return sorter.totalSize, err
	}
	switch {
	case isFinal || !f.hasPassedFence():
		return sorter.totalSize, builder.flushBatch(untilTS)
	case len(builder.changes) > 0:
		return sorter.totalSize, builder.flushBatch(builder.commitTS)
	}
	return sorter.totalSize, nil
}
