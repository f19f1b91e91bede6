package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"iter"
	"time"

	"github.com/perkv/perkv/internal/feed"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/version"
)

// Change is one committed write. Batches that commit as one group share CommitTS, and a key that several of them wrote
// shows its last value.
type Change struct {
	// Value is nil for a delete. PreviousValue is nil if the key had no value, or without WatchOptions.IncludePreviousValue.
	Key, Value, PreviousValue []byte
	IsDeleted                 bool
	CommitTS                  Timestamp
}

// ChangeBatch is one step of a change feed. The caller owns its bytes.
type ChangeBatch struct {
	// Changes is ordered by CommitTS, and then by key. A transaction's changes within the span are never split. It is empty
	// while the span is idle.
	Changes []Change
	// ResolvedTS is the cursor: every change at or before it has been delivered. Resuming after it repeats none.
	ResolvedTS Timestamp
}

// WatchOptions configure WatchChanges.
type WatchOptions struct {
	// After and Until select the commits in (After, Until]. Zero means now, and no end. Until may be in the future.
	After, Until Timestamp
	// ClusterID, if set, is the result of GetClusterID that the consumer has saved with After. Any other cluster, such as a promoted
	// standby, then yields ErrSnapshotTooOld, because its commits up to After may differ. Without it, a promoted or
	// restored cluster recognizes only the cursors of its source.
	ClusterID            string
	IncludePreviousValue bool
	// HoldName, if set, names a hold that keeps the consumer's cursor readable, and requires HoldTTL. The hold starts at
	// After, and moves to the ResolvedTS of a batch only once the loop body has finished with it and continues. It expires
	// HoldTTL after the feed last ran. A later CreateHold or DeleteHold of that name lasts until the feed reads again. Each
	// consumer needs its own name.
	HoldName string
	HoldTTL  time.Duration
}

// errWatchStopped reports that the consumer has left its loop.
var errWatchStopped = errors.New("the consumer has stopped")

// WatchChanges streams the committed changes of [start, end); an empty end is unbounded. It ends after a batch whose
// ResolvedTS is options.Until, or with an error, such as that of ctx. A cursor below the GC safe point yields
// ErrSnapshotTooOld, never a gap. The feed waits through an outage, but ends with ErrUnavailable once a promotion has replaced
// its cluster. "Now" is the start of the iteration.
//
// It reads nothing while the loop body runs. A backlog of over 32 MiB is sorted in a temporary file.
func (c *Client) WatchChanges(ctx context.Context, start, end []byte, options WatchOptions) iter.Seq2[ChangeBatch, error] {
	start, end = cloneKeyValue(start, end)
	return func(yield func(ChangeBatch, error) bool) {
		if err := cmp.Or(c.checkOpen(), validateWatch(start, end, options), c.checkCursorCluster(options)); err != nil {
			yield(ChangeBatch{}, err)
			return
		}
		config := feed.Config{
			StartKey: start, EndKey: end, IncludesPreviousValue: options.IncludePreviousValue, ConsumerName: options.HoldName,
			Monitor: feed.GetMonitor(ctx), EndsAtFence: true,
		}
		err := config.Monitor.RunFeed(ctx, c.connection.Meta, func(ctx context.Context) error {
			return c.watchChanges(ctx, config, options, func(batch ChangeBatch) bool { return yield(batch, nil) })
		})
		if _, isClassified := errors.AsType[*classifiedError](err); !isClassified {
			err = convertError(err)
		}
		if err != nil && !errors.Is(err, errWatchStopped) {
			yield(ChangeBatch{}, err)
		}
	}
}

func (c *Client) watchChanges(ctx context.Context, config feed.Config, options WatchOptions, yield func(ChangeBatch) bool) error {
	changeFeed, err := feed.NewFeed(c.connection.Router, c.connection.Meta, config)
	if err != nil {
		return err
	}
	config.Monitor.BeginMetaCall()
	afterTS, err := c.selectWatchStart(ctx, options)
	config.Monitor.EndMetaCall()
	if err != nil {
		return err
	}
	var hold *watchHold
	if options.HoldName != "" {
		hold, err = c.startWatchHold(ctx, config.Monitor, options, afterTS)
		if err != nil {
			return err
		}
		defer hold.stopUpdates()
	}
	return changeFeed.Watch(ctx, kv.Timestamp(afterTS), kv.Timestamp(options.Until), func(batch feed.Batch) error {
		if err := cmp.Or(c.checkOpen(), hold.beginBatch(ctx)); err != nil {
			return err
		}
		if !yield(convertChangeBatch(batch)) {
			return errWatchStopped
		}
		hold.endBatch(batch.ResolvedTS)
		return nil
	})
}

func validateWatch(start, end []byte, options WatchOptions) error {
	switch {
	case len(end) > 0 && bytes.Compare(start, end) > 0:
		return newError(ErrInvalidArgument, "watch start=%.64q is above end=%.64q: expected start <= end", start, end)
	case options.HoldName == "" && options.HoldTTL != 0:
		return newError(ErrInvalidArgument, "watch has HoldTTL=%v and no HoldName: expected both or neither", options.HoldTTL)
	case options.HoldName != "" && options.HoldTTL < time.Millisecond:
		return newError(ErrInvalidArgument, "watch has HoldName=%.64q and HoldTTL=%v: expected a HoldTTL of at least 1ms",
			options.HoldName, options.HoldTTL)
	}
	return validateBounds(start, end)
}

func (c *Client) checkCursorCluster(options WatchOptions) error {
	clusterID, err := kv.ParseClusterID(options.ClusterID)
	if clusterID == 0 || clusterID == c.getClusterID() {
		return convertError(err)
	}
	return newError(ErrSnapshotTooOld, "the cursor after=%d belongs to cluster %016x, and this is cluster %016x: start again from a new snapshot",
		options.After, clusterID, c.getClusterID())
}

// checkCursorBand rejects a cursor that another cluster has issued, if this one was promoted or restored. The highest timestamp of the
// client has reached afterTS. If that predates the promotion, so does afterTS, and the stores reject it.
func (c *Client) checkCursorBand(ctx context.Context, afterTS kv.Timestamp) error {
	meta := c.connection.Meta
	if !kv.IsForeignTimestamp(afterTS, kv.GetTimestampBand(meta.GetHighestTimestamp())) ||
		!version.DecodePair(meta.GetCluster().ClusterVersion).Active.Includes(version.TimestampBands) {
		return nil
	}
	currentTS, err := meta.GetTimestamp(ctx) // The highest one may be from an oracle of the previous release, which has no band.
	if band := kv.GetTimestampBand(currentTS); err != nil || band == kv.OriginalBand || !kv.IsForeignTimestamp(afterTS, band) {
		return convertError(err)
	}
	return newError(ErrSnapshotTooOld, "the cursor after=%d is no timestamp of cluster %016x, which was promoted or restored: "+
		"start again from a new snapshot", afterTS, c.getClusterID())
}

// selectWatchStart returns options.After, or the current timestamp if that is 0.
func (c *Client) selectWatchStart(ctx context.Context, options WatchOptions) (Timestamp, error) {
	afterTS := options.After
	if afterTS == 0 {
		currentTS, err := c.connection.Meta.GetTimestamp(ctx)
		if err != nil {
			return 0, convertError(err)
		}
		afterTS = Timestamp(currentTS)
	} else if err := c.validatePastTimestamp(ctx, afterTS); err != nil {
		return 0, convertError(err)
	} else if err := c.checkCursorBand(ctx, kv.Timestamp(afterTS)); err != nil {
		return 0, err
	}
	if options.Until != 0 && options.Until < afterTS {
		return 0, newError(ErrInvalidArgument, "watch ends at until=%d (%s), before it starts at after=%d (%s): "+
			"expected after <= until, where after defaults to now", options.Until, options.Until.GetTime().UTC().Format(time.RFC3339),
			afterTS, afterTS.GetTime().UTC().Format(time.RFC3339))
	}
	return afterTS, nil
}

func convertChangeBatch(batch feed.Batch) ChangeBatch {
	converted := ChangeBatch{ResolvedTS: Timestamp(batch.ResolvedTS)}
	if len(batch.Changes) > 0 {
		converted.Changes = make([]Change, len(batch.Changes))
	}
	for index, change := range batch.Changes {
		converted.Changes[index] = Change{change.Key, change.Value, change.PreviousValue, change.Value == nil, Timestamp(change.CommitTS)}
	}
	return converted
}
