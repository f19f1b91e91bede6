package audit

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/retry"
	pb "github.com/perkv/perkv/proto/gateway"
)

// A consumer runs for up to maxFeedRunTime, and resumes from its cursor up to maxFeedPause later.
const maxFeedRunTime, maxFeedPause = 4 * time.Second, 2 * time.Second

// feedRecord is all that one consumer of [StartKey, EndKey) received in a round.
type feedRecord struct {
	Interface        string
	StartKey, EndKey int
	AfterTS          uint64
	Batches          []changeBatch
	pendingChanges   []change // Of a commit that spans several messages of the gateway.
}

type changeBatch struct {
	Changes    []change
	ResolvedTS uint64
}

type change struct {
	Key             int
	CommitTS        uint64
	Value, Previous value
}

func (f *feedRecord) getCursor() uint64 {
	if len(f.Batches) == 0 {
		return f.AfterTS
	}
	return f.Batches[len(f.Batches)-1].ResolvedTS
}

// changeWatcher appends batches to feed until ctx ends, a call fails or isFinished returns true.
type changeWatcher interface {
	watchChanges(ctx context.Context, feed *feedRecord, holdName string, isFinished func() bool) error
}

// startFeeds starts a consumer for the Go client and one for the gateway. finishFeeds records them once they have reached endTS.
func (a *Audit) startFeeds() (finishFeeds func(endTS uint64)) {
	var consumers sync.WaitGroup
	var endTS atomic.Uint64
	endTS.Store(math.MaxUint64)
	ctx, cancel := context.WithCancel(a.lifetime)
	for _, feed := range []*feedRecord{{Interface: "native", EndKey: totalKeyCount}, {Interface: "gateway", StartKey: 700, EndKey: 2500}} {
		feed.AfterTS = a.roundStartTS
		holdName := a.getHoldName("feed/" + feed.Interface)
		if err := retryCall(func(ctx context.Context) error {
			return a.database.CreateHold(ctx, holdName, client.Timestamp(feed.AfterTS), holdTTL)
		}); err != nil {
			a.recordFailure(fmt.Sprintf("create hold %q: %v", holdName, err))
			continue
		}
		consumers.Go(func() {
			defer a.deleteHold(holdName)
			if err := a.consumeFeed(ctx, feed, holdName, &endTS); err != nil {
				a.recordFailure(fmt.Sprintf("the feed of %s ended at cursor=%d: %v", feed.Interface, feed.getCursor(), err))
			}
			appendRecord(&a.recorder, &a.history.Feeds, feed, feed.Interface+".feeds")
		})
	}
	return func(finalTS uint64) {
		defer cancel()
		defer time.AfterFunc(resolveTimeout, cancel).Stop()
		endTS.Store(finalTS)
		consumers.Wait()
	}
}

func (a *Audit) consumeFeed(ctx context.Context, feed *feedRecord, holdName string, endTS *atomic.Uint64) (err error) {
	isFinished := func() bool { return feed.getCursor() >= endTS.Load() }
	for !isFinished() {
		runTime, pause := rand.N(maxFeedRunTime), rand.N(maxFeedPause)
		if endTS.Load() != math.MaxUint64 {
			runTime = resolveTimeout
		}
		runContext, cancel := context.WithTimeout(ctx, runTime)
		err = a.frontEnds[feed.Interface].(changeWatcher).watchChanges(runContext, feed, holdName, isFinished)
		if cancel(); isSnapshotTooOld(err) || ctx.Err() != nil {
			return errors.Join(err, ctx.Err())
		}
		const pollInterval = 50 * time.Millisecond
		for ; retry.Sleep(ctx, pollInterval) == nil && pause > 0 && endTS.Load() == math.MaxUint64; pause -= pollInterval {
		}
	}
	return nil
}

func (n nativeFrontEnd) watchChanges(ctx context.Context, feed *feedRecord, holdName string, isFinished func() bool) error {
	options := client.WatchOptions{After: client.Timestamp(feed.getCursor()), IncludePreviousValue: true, HoldName: holdName, HoldTTL: holdTTL}
	for batch, err := range n.database.WatchChanges(ctx, n.encodeKey(feed.StartKey), n.encodeKey(feed.EndKey), options) {
		if err != nil {
			return err
		}
		var changes []change
		for _, c := range batch.Changes {
			changes = append(changes,
				change{n.decodeKey(c.Key), uint64(c.CommitTS), newValue(c.Value, !c.IsDeleted), newValue(c.PreviousValue, c.PreviousValue != nil)})
		}
		if feed.Batches = append(feed.Batches, changeBatch{changes, uint64(batch.ResolvedTS)}); isFinished() {
			break
		}
	}
	return nil
}

func (g gatewayFrontEnd) watchChanges(ctx context.Context, feed *feedRecord, holdName string, isFinished func() bool) error {
	for !isFinished() {
		page, err := g.gateway.WatchPage(ctx, &pb.WatchRequest{
			StartKey: g.encodeKey(feed.StartKey), EndKey: g.encodeKey(feed.EndKey), AfterTs: feed.getCursor(), IncludePreviousValue: true,
			SkipCount: uint32(len(feed.pendingChanges)), HoldName: holdName, HoldTtlMs: uint64(holdTTL.Milliseconds()),
		})
		if err != nil {
			return err
		}
		changes := feed.pendingChanges
		for _, c := range page.Changes {
			changes = append(changes,
				change{g.decodeKey(c.Key), c.CommitTs, newValue(c.Value, !c.IsDeleted), newValue(c.PreviousValue, c.PreviousValue != nil)})
		}
		resolvedCount := max(len(changes)-int(page.PendingCount), 0)
		feed.Batches, feed.pendingChanges = append(feed.Batches, changeBatch{changes[:resolvedCount], page.ResolvedTs}), changes[resolvedCount:]
	}
	return nil
}

// checkFeed checks that feed has each committed change of its span once, in order, and no other.
func (c *checker) checkFeed(feed *feedRecord) {
	type position struct {
		commitTS uint64
		key      int
	}
	isDelivered, cursor, last := map[position]bool{}, feed.AfterTS, position{}
	for _, batch := range feed.Batches {
		for _, delivered := range batch.Changes {
			next := position{delivered.CommitTS, delivered.Key}
			if next.commitTS <= cursor || next.commitTS > batch.ResolvedTS || next.key < feed.StartKey || next.key >= feed.EndKey ||
				next.commitTS < last.commitTS || next.commitTS == last.commitTS && next.key <= last.key {
				c.reportViolation("feed order", "%s delivered %+v after %+v, in the batch (%d, %d]", feed.Interface, delivered, last, cursor, batch.ResolvedTS)
				return
			}
			current, previous := c.findVersion(next.key, next.commitTS), c.findVersion(next.key, next.commitTS-1)
			if current.commitTS != next.commitTS || !current.matchesValue(delivered.Value) || !previous.matchesValue(delivered.Previous) {
				c.reportViolation("feed values", "%s delivered %+v: expected %+v after %+v", feed.Interface, delivered, current, previous)
			}
			isDelivered[next], last = true, next
		}
		if batch.ResolvedTS < cursor {
			c.reportViolation("feed order", "%s delivered resolved_ts=%d after %d", feed.Interface, batch.ResolvedTS, cursor)
		}
		cursor = batch.ResolvedTS
	}
	for key := feed.StartKey; key < feed.EndKey; key++ {
		for _, written := range c.listVersions(key, feed.AfterTS, cursor)[1:] {
			current, previous := c.findVersion(key, written.commitTS), c.findVersion(key, written.commitTS-1)
			if !current.isUnknown && !previous.matchesValue(current.value) && !isDelivered[position{written.commitTS, key}] {
				c.reportViolation("feed gaps", "%s omitted %+v of key=%d", feed.Interface, current, key)
			}
		}
	}
}
