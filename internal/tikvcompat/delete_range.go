package tikvcompat

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/pingcap/kvproto/pkg/errorpb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"golang.org/x/sync/semaphore"

	"github.com/perkv/perkv/internal/admission"
	"github.com/perkv/perkv/internal/coordinator"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/routing"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// A DeleteRange request has no timestamp, and may run after its caller has given up. The version of its region epoch is
// a timestamp that precedes the request, so it deletes only the rows that were written up to that one (invariant 5).
//
// The epoch may also come from the client's cache, so a row between it and the arrival of the request may precede the call.
// Such a row can be neither deleted nor kept. The request is then refused, and a caller that still waits sends a new epoch.

const (
	deleteKeyCount    = 1024 // Keys that one transaction of a DeleteRange deletes.
	deletionTurnCount = 1024

	// From this many successive refusals on, writes to the span are paused until the retry arrives.
	minPausingRefusalCount = 2
	// A further request that meets a newer row fails, because client-go would retry without a limit.
	maxSuccessiveRefusalCount = 12
	// The time for which the commits in flight may finish after a pause has started. It doubles with each refusal.
	minDrainDelay, maxDrainDelay = 20 * time.Millisecond, coordinator.MaxWritePause / 2
)

var errStaleEpoch = errors.New("the span has a row that is newer than region_epoch.version: reload the region")

// deleteRange deletes with ordinary transactions, so older snapshots keep their rows. As in TiKV, the whole deletion
// is not atomic. RequestTimeout applies to each of its steps.
func (s *storeService) deleteRange(
	ctx context.Context, request *kvrpcpb.DeleteRangeRequest,
) *kvrpcpb.DeleteRangeResponse {
	err := s.admitWrite(ctx, request.Context, 0)
	if err == nil && !request.NotifyOnly {
		err = s.deleteSpan(admission.WithoutMemoryCharge(ctx), request)
	}
	if errors.Is(err, errStaleEpoch) {
		return &kvrpcpb.DeleteRangeResponse{
			RegionError: &errorpb.Error{Message: err.Error(), EpochNotMatch: &errorpb.EpochNotMatch{}},
		}
	}
	regionError, keyError := convertError(request.Context, err)
	return &kvrpcpb.DeleteRangeResponse{RegionError: regionError, Error: keyError.GetAbort()}
}

// deleteSpan returns nil only if no row remains that was written before the request arrived.
func (s *storeService) deleteSpan(ctx context.Context, request *kvrpcpb.DeleteRangeRequest) error {
	arrivalTS, err := s.fetchTimestamp(ctx, s.RequestTimeout)
	if err != nil {
		return err
	}
	deletion := spanDeletion{
		Config: &s.Config, startKey: request.StartKey, endKey: request.EndKey,
		boundTS: request.Context.GetRegionEpoch().GetVersion(), arrivalTS: arrivalTS, keyLimit: deleteKeyCount,
		turn: &s.deletionTurns[s.epochRefusals.hashSpan(request)%deletionTurnCount],
	}
	switch {
	case deletion.boundTS > arrivalTS:
		return kv.NewError(pb.Code_CODE_FUTURE_TIMESTAMP, "region_epoch.version=%d is ahead of the oracle's %d",
			deletion.boundTS, arrivalTS)
	case deletion.boundTS == 0: // arrivalTS is no bound, because it may follow the end of the call.
		return kv.NewError(pb.Code_CODE_INVALID_ARGUMENT, "region_epoch.version is 0: expected the epoch from a region look-up")
	}
	previous := s.epochRefusals.takeRefusal(request, deletion.boundTS)
	if previous.resumeWrites != nil { // A row that follows arrivalTS causes no refusal.
		previous.resumeWrites()
	}
	if err := deletion.deleteRows(ctx); !errors.Is(err, errStaleEpoch) {
		return err
	}
	return s.refuseDeletion(ctx, request, epochRefusal{arrivalTS: arrivalTS, count: previous.count + 1})
}

// refuseDeletion records refusal and returns errStaleEpoch, or another error if the caller must stop retrying.
func (s *storeService) refuseDeletion(ctx context.Context, request *kvrpcpb.DeleteRangeRequest, refusal epochRefusal) error {
	canPause := s.Cluster.Coordinator.CanPauseWrites()
	if refusal.count > maxSuccessiveRefusalCount {
		remedy := "stop the writes to the span"
		if !canPause {
			remedy += " or run `perkv upgrade finalize`"
		}
		return kv.NewError(pb.Code_CODE_INVALID_ARGUMENT, "rows remain in the span, because some were written between the region "+
			"look-up and the request in %d successive attempts: %s, and call DeleteRange again", refusal.count, remedy)
	}
	if canPause && refusal.count >= minPausingRefusalCount {
		ctx, cancel := context.WithTimeout(ctx, s.RequestTimeout)
		defer cancel()
		resumeWrites, err := s.Cluster.Coordinator.PauseWrites(ctx, refusal.arrivalTS,
			&pb.KeySpan{StartKey: request.StartKey, EndKey: request.EndKey})
		if err != nil {
			return err
		}
		refusal.resumeWrites = resumeWrites
		time.Sleep(min(minDrainDelay<<(refusal.count-minPausingRefusalCount), maxDrainDelay))
	}
	s.epochRefusals.addRefusal(request, refusal)
	return errStaleEpoch
}

// deletionTurn serializes the transactions of the attempts on one span. Abandoned attempts keep running, and would
// abort each other and the one whose caller still waits. Its zero value is ready.
type deletionTurn struct {
	once sync.Once
	slot *semaphore.Weighted
}

func (t *deletionTurn) acquireSlot(ctx context.Context) error {
	t.once.Do(func() { t.slot = semaphore.NewWeighted(1) })
	return t.slot.Acquire(ctx, 1)
}

// spanDeletion deletes the rows of [startKey, endKey) whose newest version is at or below boundTS. A row in
// (boundTS, arrivalTS] ends it with errStaleEpoch. A caller that has a timestamp from within its call sets both to that.
type spanDeletion struct {
	*Config
	startKey, endKey []byte
	boundTS          kv.Timestamp
	arrivalTS        kv.Timestamp // Every row that precedes the call is at or below it.

	turn           *deletionTurn
	keyLimit       int    // Of the next transaction. It shrinks while keys are overwritten.
	overwrittenKey []byte // The last key that was found to have a version above boundTS.
}

func (d *spanDeletion) deleteRows(ctx context.Context) error {
	for backoff, progressTime := routing.NewBackoff(), time.Now(); ; {
		isFinished, err := d.deleteFirstKeys(ctx)
		switch {
		case err == nil && isFinished:
			return nil
		case err == nil:
			backoff, progressTime = routing.NewBackoff(), time.Now()
		case kv.HasCode(err, pb.Code_CODE_SNAPSHOT_TOO_OLD):
			return errStaleEpoch
		case kv.HasCode(err, pb.Code_CODE_WRITE_CONFLICT), kv.HasCode(err, pb.Code_CODE_KEY_LOCKED),
			kv.HasCode(err, pb.Code_CODE_ROLLED_BACK):
			if conflict := kv.ConvertError(err); conflict.HasNewerVersion { // That key needs no deletion any more.
				d.overwrittenKey, progressTime = conflict.Key, time.Now()
				d.keyLimit = max(d.keyLimit/2, 1)
				continue
			}
			if time.Since(progressTime) > d.RequestTimeout {
				return kv.NewError(pb.Code_CODE_OVERLOADED, "the deletion has conflicted for %s: %v", d.RequestTimeout, err)
			}
			if err := backoff.Wait(ctx); err != nil {
				return err
			}
		default:
			return err
		}
	}
}

// deleteFirstKeys advances startKey past up to keyLimit keys, with at most one transaction.
func (d *spanDeletion) deleteFirstKeys(ctx context.Context) (isFinished bool, err error) {
	if err := d.turn.acquireSlot(ctx); err != nil {
		return false, err
	}
	defer d.turn.slot.Release(1)
	startTS, err := d.fetchTimestamp(ctx, d.RequestTimeout)
	if err != nil {
		return false, err
	}
	keys, err := d.listKeys(ctx, startTS)
	if err != nil || len(keys) == 0 {
		return true, err
	}
	d.startKey, isFinished = keys[0], len(keys) < d.keyLimit
	// If the newer version is a delete, as that of a concurrent attempt, the key is no longer listed.
	if _, isFound := slices.BinarySearchFunc(keys, d.overwrittenKey, bytes.Compare); isFound {
		return false, errStaleEpoch
	}
	if err := d.deleteKeys(ctx, startTS, keys); err != nil {
		return false, err
	}
	d.startKey, d.keyLimit = kv.GetNextKey(keys[len(keys)-1]), min(2*d.keyLimit, deleteKeyCount)
	return isFinished, nil
}

// listKeys returns the first keyLimit keys that remain at readTS, without those that the call may keep.
func (d *spanDeletion) listKeys(ctx context.Context, readTS kv.Timestamp) (keys [][]byte, err error) {
	scan := coordinator.Scan{
		ReadTS: readTS, StartKey: d.startKey, EndKey: d.endKey, Limit: d.keyLimit, IsKeyOnly: true,
		PageTimeout: d.RequestTimeout, MaxCommitTS: d.arrivalTS,
	}
	for page, err := range d.Cluster.Coordinator.ScanPages(ctx, scan) {
		if err != nil {
			return nil, err
		}
		keys = append(keys, page.Keys...)
	}
	return keys, nil
}

// deleteKeys deletes, in one transaction, those of the ascending keys that existed at boundTS.
func (d *spanDeletion) deleteKeys(ctx context.Context, startTS kv.Timestamp, keys [][]byte) error {
	transaction := &coordinator.Transaction{StartTS: startTS}
	scan := coordinator.Scan{
		ReadTS: d.boundTS, StartKey: keys[0], EndKey: kv.GetNextKey(keys[len(keys)-1]), IsKeyOnly: true,
		PageTimeout: d.RequestTimeout,
	}
	for page, err := range d.Cluster.Coordinator.ScanPages(ctx, scan) {
		if err != nil {
			return err
		}
		for _, key := range page.Keys {
			if index, isFound := slices.BinarySearchFunc(keys, key, bytes.Compare); isFound {
				transaction.Mutations = append(transaction.Mutations, &pb.Mutation{
					Kind: pb.MutationKind_MUTATION_KIND_DELETE, Key: keys[index], HasReadTs: true, ReadTs: d.boundTS,
				})
			}
		}
	}
	if len(transaction.Mutations) < len(keys) {
		return errStaleEpoch
	}
	ctx, cancel := context.WithTimeout(ctx, d.RequestTimeout)
	defer cancel()
	// A paced deletion could outlast both its write pause and the fixed timeout of a TiKV client.
	_, err := d.Cluster.Coordinator.Commit(admission.WithPriority(ctx, admission.PriorityNormal), transaction)
	return err
}
