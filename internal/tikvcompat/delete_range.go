package tikvcompat

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/pingcap/kvproto/pkg/errorpb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"golang.org/x/sync/semaphore"

	"github.com/perkv/perkv/internal/admission"
	"github.com/perkv/perkv/internal/coordinator"
	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// A DeleteRange request has no timestamp, and may run after its caller has given up. The version of its region epoch is
// a timestamp that precedes the request, so it deletes only the rows that were written up to that one (invariant 5).
//
// The epoch may also come from the client's cache, so a row between it and the arrival of the request may precede the call.
// Such a row can be neither deleted nor kept. The request is then refused, and a caller that still waits sends a new epoch.

const (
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
	deletion := coordinator.SpanDeletion{
		StartKey: request.StartKey, EndKey: request.EndKey, StepTimeout: s.RequestTimeout,
		BoundTS: request.Context.GetRegionEpoch().GetVersion(), ArrivalTS: arrivalTS,
		Turn: s.deletionTurns[s.epochRefusals.hashSpan(request)%deletionTurnCount].getSlot(),
	}
	switch {
	case deletion.BoundTS > arrivalTS:
		return kv.NewError(pb.Code_CODE_FUTURE_TIMESTAMP, "region_epoch.version=%d is ahead of the oracle's %d",
			deletion.BoundTS, arrivalTS)
	case deletion.BoundTS == 0: // arrivalTS is no bound, because it may follow the end of the call.
		return kv.NewError(pb.Code_CODE_INVALID_ARGUMENT, "region_epoch.version is 0: expected the epoch from a region look-up")
	}
	previous := s.epochRefusals.takeRefusal(request, deletion.BoundTS)
	if previous.resumeWrites != nil { // A row that follows arrivalTS causes no refusal.
		previous.resumeWrites()
	}
	// A paced deletion could outlast both its write pause and the fixed timeout of a TiKV client.
	err = s.Cluster.Coordinator.DeleteSpan(admission.WithPriority(ctx, admission.PriorityNormal), deletion)
	if !errors.Is(err, coordinator.ErrStaleBound) {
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

func (t *deletionTurn) getSlot() *semaphore.Weighted {
	t.once.Do(func() { t.slot = semaphore.NewWeighted(1) })
	return t.slot
}
