package mvcc

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"github.com/perkv/perkv/internal/kv"
)

// outcomeExpiry is the progress of the deletion of expired outcomes. A restart resets it.
//
// A bucket below that of the outcome safe point goes with one range deletion. The bucket of the safe point is trimmed, record
// by record, but only under a retention that is shorter than a bucket.
type outcomeExpiry struct {
	// Only DeleteExpiredOutcomes uses these fields.
	trimmedTS kv.Timestamp // The outcome safe point at the start of the last trim.
	resumeKey []byte       // The key at which an interrupted trim continues, or nil.

	uncompacted atomic.Pointer[keyBounds] // Covers the deletions since the last CompactOutcomes. It is nil if there are none.
}

func (x *outcomeExpiry) recordDeletion(bounds keyBounds) {
	if earlier := x.uncompacted.Load(); earlier != nil {
		bounds.lower = slices.MinFunc([][]byte{bounds.lower, earlier.lower}, bytes.Compare)
		bounds.upper = slices.MaxFunc([][]byte{bounds.upper, earlier.upper}, bytes.Compare)
	}
	x.uncompacted.Store(&bounds)
}

// DeleteExpiredOutcomes deletes the outcomes of all ranges that are at or below the outcome safe point, as far as that is
// worth its cost. It returns at once if there is nothing to do. Calls must not overlap. On a full disk it does one step, and the
// next step waits for CompactOutcomes.
func (e *Engine) DeleteExpiredOutcomes(ctx context.Context) error {
	safePoint, expiry := e.GetOutcomeSafePoint(), &e.outcomes.expiry
	bucket, buckets := getOutcomeBucket(safePoint), e.outcomes.buckets.listBuckets()
	if len(buckets) == 0 || buckets[0] > bucket {
		return nil
	}
	if buckets[0] < bucket {
		// The removal comes first, so that a bucket that a pass or a snapshot adds again is deleted again.
		e.outcomes.buckets.removeBucketsBefore(bucket)
		batch, bounds := e.db.NewBatch(), (bucket - 1).getBoundsThrough()
		deleteKeys(batch, bounds)
		if err := e.commitTrackedBatch(batch, &e.layoutFlushNumber); err != nil {
			return err
		}
		expiry.recordDeletion(bounds)
	}
	if e.IsOutcomeCompactionDue() {
		return nil
	}
	bounds := bucket.getBounds(nil)
	if bytes.Compare(expiry.resumeKey, bounds.lower) >= 0 {
		return e.trimBucket(ctx, keyBounds{expiry.resumeKey, bounds.upper}, safePoint)
	}
	// A trim reads the bucket, so it waits until the expired outcomes span more time than the live ones.
	if safePoint-max(expiry.trimmedTS, bucket.getStartTS()) <= max(e.GetSafePoint(), safePoint)-safePoint {
		return nil
	}
	expiry.trimmedTS, expiry.resumeKey = safePoint, bounds.lower
	return e.trimBucket(ctx, bounds, safePoint)
}

// trimBucket deletes the expired outcomes in bounds, and sets resumeKey. A tombstone is about as large as its outcome, so on a
// full disk it stops after one table of them.
func (e *Engine) trimBucket(ctx context.Context, bounds keyBounds, safePoint kv.Timestamp) (err error) {
	iterator, err := e.openIterator(bounds)
	if err != nil {
		return err
	}
	defer closeIterator(iterator, &err)
	batch, pacer := e.db.NewBatch(), e.db.NewGarbagePacer()
	var resumeKey []byte
	var deletedSize int64
	for iterator.First(); iterator.Valid(); iterator.Next() {
		if deletedSize >= e.config.GetMaxTableSize() && e.config.IsDiskFull() {
			resumeKey = bytes.Clone(iterator.Key())
			bounds.upper = resumeKey
			break
		}
		value, readError := readValue(iterator)
		outcome, decodeError := decodeOutcome(iterator.Key(), value)
		if err := errors.Join(readError, decodeError, ctx.Err()); err != nil {
			return errors.Join(err, batch.Close())
		}
		pacer.CountRecord()
		if outcome.CommitTS <= safePoint {
			deleteKey(batch, iterator.Key())
			deletedSize += int64(len(iterator.Key()))
		}
		if batch.Len() >= garbageBatchSize {
			if err := e.commitBatch(batch); err != nil {
				return err
			}
			batch = e.db.NewBatch()
		}
	}
	if err := e.commitBatch(batch); err != nil {
		return err
	}
	e.outcomes.expiry.resumeKey = resumeKey
	if deletedSize > 0 {
		e.outcomes.expiry.recordDeletion(bounds)
	}
	return nil
}

// IsOutcomeCompactionDue reports whether the disk is full, and deleted outcomes may still take space.
func (e *Engine) IsOutcomeCompactionDue() bool {
	return e.outcomes.expiry.uncompacted.Load() != nil && e.config.IsDiskFull()
}

// CompactOutcomes returns the space of the deleted outcomes.
func (e *Engine) CompactOutcomes(ctx context.Context) error {
	bounds := e.outcomes.expiry.uncompacted.Load()
	if bounds == nil {
		return nil
	}
	if err := e.compactSections(ctx, []keyBounds{*bounds}); err != nil {
		return err
	}
	e.outcomes.expiry.uncompacted.CompareAndSwap(bounds, nil)
	return nil
}
