package driver

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/history"
	"github.com/perkv/perkv/internal/retry"
)

const (
	maxFeedRunDuration = 4 * time.Second
	feedHoldTTL        = 3 * time.Second
)

// FeedConsumer replays the change feed of a span, and records each batch with the resulting rows. It restarts from its
// cursor at random times, and from a new snapshot once GC has passed that. It is not safe for concurrent use.
type FeedConsumer struct {
	driver   *Driver
	random   *rand.Rand
	span     history.Scan
	holdName string

	cursor client.Timestamp // 0 until rows is loaded.
	rows   map[history.Key]history.Value
}

// NewFeedConsumer returns a consumer of the keys with the indexes in [startIndex, endIndex). holdName may be empty.
func (d *Driver) NewFeedConsumer(startIndex, endIndex int, holdName string) *FeedConsumer {
	return &FeedConsumer{
		driver: d, random: rand.New(rand.NewPCG(d.config.Seed, ^uint64(startIndex))), holdName: holdName,
		span: history.Scan{StartKey: history.Key(d.GetKey(startIndex)), EndKey: history.Key(d.GetKey(endIndex))},
	}
}

// Run consumes until ctx ends. It returns an error only for an answer that no fault explains.
func (c *FeedConsumer) Run(ctx context.Context) error {
	for ctx.Err() == nil {
		runContext, cancel := context.WithTimeout(ctx, c.drawDuration(maxFeedRunDuration))
		err := c.consumeChanges(runContext, 0)
		isExplained := runContext.Err() != nil || errors.Is(err, client.ErrUnavailable) || errors.Is(err, client.ErrOverloaded) ||
			errors.Is(err, client.ErrSnapshotTooOld) || errors.Is(err, client.ErrDiskFull)
		cancel()
		if !isExplained {
			return fmt.Errorf("consume the changes of %+v after ts=%d: %w", c.span, c.cursor, err)
		}
		// A long pause makes the next run catch up, or find its cursor collected.
		_ = retry.Sleep(ctx, c.drawDuration([]time.Duration{20 * time.Millisecond, 300 * time.Millisecond, 3 * time.Second}[c.random.IntN(3)]))
	}
	return nil
}

// Finish consumes up to the present, compares the replay with a snapshot, and deletes the hold. It may be repeated.
func (c *FeedConsumer) Finish(ctx context.Context) error {
	snapshot, err := c.driver.client.OpenSnapshot(ctx)
	if err != nil {
		return err
	}
	defer snapshot.Close()
	if c.cursor != 0 {
		if err := c.consumeChanges(ctx, snapshot.GetTimestamp()); err != nil {
			return err
		}
		expected, err := c.scanSpan(ctx, snapshot)
		if err != nil {
			return err
		}
		if !maps.Equal(c.rows, expected) {
			return fmt.Errorf("the replay of %+v at ts=%d is %v: expected the snapshot %v", c.span, c.cursor, c.rows, expected)
		}
	}
	if c.holdName == "" {
		return nil
	}
	return c.driver.client.DeleteHold(ctx, c.holdName)
}

func (c *FeedConsumer) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(c.random.Int64N(int64(limit)))
}

func (c *FeedConsumer) scanSpan(ctx context.Context, snapshot *client.Snapshot) (map[history.Key]history.Value, error) {
	rows := map[history.Key]history.Value{}
	for row, err := range snapshot.ScanRange(ctx, []byte(c.span.StartKey), []byte(c.span.EndKey), client.ScanOptions{}) {
		if err != nil {
			return nil, err
		}
		rows[history.Key(row.Key)] = history.NewValue(row.Value)
	}
	return rows, nil
}

func (c *FeedConsumer) loadSnapshot(ctx context.Context) error {
	snapshot, err := c.driver.client.OpenSnapshot(ctx)
	if err != nil {
		return err
	}
	defer snapshot.Close()
	rows, err := c.scanSpan(ctx, snapshot)
	if err == nil {
		c.cursor, c.rows = snapshot.GetTimestamp(), rows
	}
	return err
}

func (c *FeedConsumer) consumeChanges(ctx context.Context, untilTS client.Timestamp) error {
	if c.cursor == 0 {
		if err := c.loadSnapshot(ctx); err != nil {
			return err
		}
	}
	options := client.WatchOptions{After: c.cursor, Until: untilTS, IncludePreviousValue: c.random.IntN(2) == 0, HoldName: c.holdName}
	if c.holdName != "" {
		options.HoldTTL = feedHoldTTL
	}
	for batch, err := range c.driver.client.WatchChanges(ctx, []byte(c.span.StartKey), []byte(c.span.EndKey), options) {
		if errors.Is(err, client.ErrSnapshotTooOld) {
			c.cursor = 0
		}
		if err != nil {
			return err
		}
		c.replayBatch(batch, options.IncludePreviousValue)
	}
	return nil
}

func (c *FeedConsumer) replayBatch(batch client.ChangeBatch, hasPreviousValues bool) {
	record := history.Record{
		Kind: history.KindChanges, InvokeTime: c.driver.recorder.GetTime(), Scan: &c.span,
		AfterTS: uint64(c.cursor), Timestamp: uint64(batch.ResolvedTS),
	}
	for _, change := range batch.Changes {
		recorded := history.Change{Key: history.Key(change.Key), CommitTS: uint64(change.CommitTS), HasPreviousValue: hasPreviousValues}
		if change.PreviousValue != nil {
			recorded.PreviousValue = history.NewValue(change.PreviousValue)
		}
		if change.IsDeleted {
			delete(c.rows, recorded.Key)
		} else {
			recorded.Value = history.NewValue(change.Value)
			c.rows[recorded.Key] = recorded.Value
		}
		record.Changes = append(record.Changes, recorded)
	}
	for _, key := range slices.Sorted(maps.Keys(c.rows)) {
		record.Rows = append(record.Rows, history.Row{Key: key, Value: c.rows[key]})
	}
	c.cursor = batch.ResolvedTS
	c.driver.recorder.Append(record)
}

// StartFeedConsumers runs consumers in the background. stop ends them, and returns their errors.
func StartFeedConsumers(consumers ...*FeedConsumer) (stop func() error) {
	ctx, cancel := context.WithCancel(context.Background())
	var group errgroup.Group
	for _, consumer := range consumers {
		group.Go(func() error { return consumer.Run(ctx) })
	}
	return func() error {
		cancel()
		return group.Wait()
	}
}
