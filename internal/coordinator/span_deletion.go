package coordinator

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/perkv/perkv/internal/admission"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/reservation"
	"github.com/perkv/perkv/internal/routing"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// DeletionKeyCount is the number of keys that one transaction of a SpanDeletion deletes, at most.
const DeletionKeyCount = 1024

// maxListingPageCount limits the pages that one step of a SpanDeletion reads, so that it reports progress among invisible keys too.
const maxListingPageCount = foregroundPageCount

const minDeletionReservationTTL = 50 * time.Millisecond

// ErrStaleBound reports a row that a SpanDeletion may neither delete nor keep.
var ErrStaleBound = errors.New("the span has a row that is newer than the bound of the deletion")

// SpanDeletion describes the deletion of the rows of [StartKey, EndKey) whose newest version is at or below BoundTS. A row in
// (BoundTS, ArrivalTS] ends it with ErrStaleBound. A caller that has a timestamp from within its call sets both to that.
type SpanDeletion struct {
	StartKey, EndKey []byte
	BoundTS          kv.Timestamp
	ArrivalTS        kv.Timestamp        // Every row that precedes the call is at or below it.
	StepTimeout      time.Duration       // If positive, it limits each request, and the time for which conflicts prevent progress.
	Turn             *semaphore.Weighted // If not nil, each transaction holds one unit of it.
}

// DeletionObserver is called after each step of a deletion, with the number of keys that it has deleted, which may be 0. nextKey is the
// start of the remaining span, or nil after the last transaction.
type DeletionObserver func(keyCount int, nextKey []byte)

type deletionObserverKey struct{}

// WithDeletionObserver returns a context whose DeleteSpan reports its progress to observer.
func WithDeletionObserver(ctx context.Context, observer DeletionObserver) context.Context {
	return context.WithValue(ctx, deletionObserverKey{}, observer)
}

type deletionBoundKey struct{}

// WithDeletionBound returns a context whose DeleteSpan continues a deletion that began at boundTS, and so keeps every later row.
func WithDeletionBound(ctx context.Context, boundTS kv.Timestamp) context.Context {
	return context.WithValue(ctx, deletionBoundKey{}, boundTS)
}

// deletionState is one run of DeleteSpan. StartKey advances.
type deletionState struct {
	SpanDeletion
	coordinator    *Coordinator
	keyLimit       int    // Of the next transaction. It shrinks while keys conflict.
	overwrittenKey []byte // The last key that was found to have a version above BoundTS.
	// writer has an Owner while the deletion is queued for its next key.
	writer reservation.Writer
}

// DeleteSpan deletes with ordinary transactions at the priority of ctx, so older snapshots keep their rows. It is not atomic: after
// an error, a part of the rows is deleted, and the last transaction may still commit.
func (c *Coordinator) DeleteSpan(ctx context.Context, deletion SpanDeletion) error {
	if boundTS, isContinued := ctx.Value(deletionBoundKey{}).(kv.Timestamp); isContinued {
		deletion.BoundTS = max(min(deletion.BoundTS, boundTS), 1) // A scan takes 0 for no bound.
		deletion.ArrivalTS = deletion.BoundTS
	}
	d := &deletionState{SpanDeletion: deletion, coordinator: c, keyLimit: DeletionKeyCount}
	defer d.releaseReservation()
	for backoff, progressTime := routing.NewBackoff(), time.Now(); ; {
		startTime := time.Now()
		isFinished, err := d.deleteFirstKeys(ctx)
		if err == nil {
			d.releaseReservation()
		}
		switch {
		case err == nil && isFinished:
			return nil
		case err == nil:
			backoff, progressTime = routing.NewBackoff(), time.Now()
		case kv.HasCode(err, pb.Code_CODE_SNAPSHOT_TOO_OLD) && d.BoundTS < d.ArrivalTS:
			return ErrStaleBound
		case kv.HasCode(err, pb.Code_CODE_WRITE_CONFLICT), kv.HasCode(err, pb.Code_CODE_KEY_LOCKED),
			kv.HasCode(err, pb.Code_CODE_ROLLED_BACK), kv.HasCode(err, pb.Code_CODE_SNAPSHOT_TOO_OLD):
			if conflict := kv.ConvertError(err); conflict.HasNewerVersion { // That key needs no deletion any more.
				d.overwrittenKey, progressTime = conflict.Key, time.Now()
				d.keyLimit = max(d.keyLimit/2, 1)
				d.releaseReservation()
				continue
			}
			if d.StepTimeout > 0 && time.Since(progressTime) > d.StepTimeout {
				return kv.NewError(pb.Code_CODE_OVERLOADED, "the deletion has conflicted for %s: %v", d.StepTimeout, err)
			}
			isContended := kv.HasCode(err, pb.Code_CODE_WRITE_CONFLICT) || kv.HasCode(err, pb.Code_CODE_ROLLED_BACK)
			if isContended && d.avoidConflict(ctx, time.Since(startTime)) {
				continue
			}
			if err := backoff.Wait(ctx); err != nil {
				return err
			}
		default:
			return err
		}
	}
}

// avoidConflict follows an abort by a transaction that may have only locked a key, as a condition of a batch does. Steady ones would abort
// every attempt, so it isolates that key and then waits in its queue. It reports whether the next attempt can begin at once.
func (d *deletionState) avoidConflict(ctx context.Context, attemptDuration time.Duration) bool {
	if d.keyLimit > 1 {
		d.keyLimit /= 2
		return true
	}
	ctx, cancel := d.newStepContext(admission.WithPriority(ctx, admission.PriorityNormal))
	defer cancel()
	if d.writer.Owner == 0 {
		owner, err := d.coordinator.meta.GetTimestamp(ctx)
		if err != nil {
			return false
		}
		d.writer = reservation.Writer{Router: d.coordinator.router, Owner: owner}
	}
	return d.writer.ReserveKeys(ctx, d.StartKey, nil, minDeletionReservationTTL+2*attemptDuration) == nil
}

func (d *deletionState) releaseReservation() {
	d.writer.ReleaseKeys(nil)
	d.writer = reservation.Writer{}
}

func (d *deletionState) newStepContext(ctx context.Context) (context.Context, context.CancelFunc) {
	if d.StepTimeout == 0 {
		return ctx, func() {}
	}
	return context.WithTimeout(ctx, d.StepTimeout)
}

// deleteFirstKeys advances StartKey past up to keyLimit keys, with at most one transaction.
func (d *deletionState) deleteFirstKeys(ctx context.Context) (isFinished bool, err error) {
	if d.writer.Owner != 0 { // Writes of normal priority wait for the reservation.
		ctx = admission.WithPriority(ctx, admission.PriorityNormal)
	}
	if d.Turn != nil {
		if err := d.Turn.Acquire(ctx, 1); err != nil {
			return false, err
		}
		defer d.Turn.Release(1)
	}
	stepContext, cancel := d.newStepContext(ctx)
	defer cancel()
	startTS, err := d.coordinator.meta.GetTimestamp(stepContext)
	if err != nil {
		return false, err
	}
	keys, nextKey, err := d.listKeys(ctx, startTS)
	isFinished = nextKey == nil
	if err != nil || isFinished && len(keys) == 0 {
		return true, err
	}
	if len(keys) > 0 {
		d.StartKey = keys[0]
		if err := d.checkKeys(ctx, keys); err != nil {
			return false, err
		}
		if err := d.deleteKeys(ctx, startTS, keys); err != nil {
			return false, err
		}
		d.keyLimit = min(2*d.keyLimit, DeletionKeyCount)
	}
	if !isFinished {
		d.StartKey = nextKey
	}
	if observer, isObserved := ctx.Value(deletionObserverKey{}).(DeletionObserver); isObserved {
		observer(len(keys), nextKey)
	}
	return isFinished, nil
}

// listKeys returns the keys of one step, and the start of the span that it has not read, or nil if it has read all of it.
func (d *deletionState) listKeys(ctx context.Context, readTS kv.Timestamp) (keys [][]byte, nextKey []byte, err error) {
	scan := Scan{
		ReadTS: readTS, StartKey: d.StartKey, EndKey: d.EndKey, Limit: d.keyLimit, MaxCommitTS: d.ArrivalTS,
		IsKeyOnly: true, PageTimeout: d.StepTimeout,
	}
	pageCount := 0
	for page, err := range d.coordinator.ScanPages(ctx, scan) {
		if err != nil {
			return nil, nil, err
		}
		keys, pageCount = append(keys, page.Keys...), pageCount+1
		if len(keys) >= d.keyLimit {
			return keys, kv.GetNextKey(keys[len(keys)-1]), nil
		}
		if pageCount >= maxListingPageCount && page.HasMore && len(page.ResumeKey) > 0 {
			return keys, bytes.Clone(page.ResumeKey), nil
		}
	}
	return keys, nil, nil
}

// checkKeys returns ErrStaleBound if one of the ascending keys is known to be newer than BoundTS. Prewrite finds the others.
func (d *deletionState) checkKeys(ctx context.Context, keys [][]byte) error {
	// If the newer version is a delete, as that of a concurrent attempt, the key is no longer listed.
	if _, isFound := slices.BinarySearchFunc(keys, d.overwrittenKey, bytes.Compare); isFound {
		return ErrStaleBound
	}
	if d.BoundTS == d.ArrivalTS { // Nothing is read at BoundTS then, so the deletion may outlast the GC retention.
		return nil
	}
	scan := Scan{
		ReadTS: d.BoundTS, StartKey: keys[0], EndKey: kv.GetNextKey(keys[len(keys)-1]), IsKeyOnly: true, PageTimeout: d.StepTimeout,
	}
	oldKeyCount := 0
	for page, err := range d.coordinator.ScanPages(ctx, scan) {
		if err != nil {
			return err
		}
		for _, key := range page.Keys {
			if _, isFound := slices.BinarySearchFunc(keys, key, bytes.Compare); isFound {
				oldKeyCount++
			}
		}
	}
	if oldKeyCount < len(keys) {
		return ErrStaleBound
	}
	return nil
}

// deleteKeys deletes keys in one transaction, which conflicts with any version above BoundTS.
func (d *deletionState) deleteKeys(ctx context.Context, startTS kv.Timestamp, keys [][]byte) error {
	transaction := &Transaction{StartTS: startTS, ReservationOwner: d.writer.Owner}
	for _, key := range keys {
		transaction.Mutations = append(transaction.Mutations, &pb.Mutation{
			Kind: pb.MutationKind_MUTATION_KIND_DELETE, Key: key, HasReadTs: true, ReadTs: d.BoundTS,
		})
	}
	ctx, cancel := d.newStepContext(ctx)
	defer cancel()
	_, err := d.coordinator.Commit(ctx, transaction)
	return err
}
