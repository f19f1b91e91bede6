package batch

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/perkv/perkv/internal/coordinator"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/reservation"
	"github.com/perkv/perkv/internal/routing"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// A batch with a hot queued key cannot take the fast path if another of its keys, the partner, is busy too. At its home it would stop
// the rounds of both keys while a group waits for all of its stores. The client sends it to the partner's leader instead. That store
// reserves the partner, merges the waiting batches of this pair of keys into one, and runs that on the fast path. The queued key is
// thus used only in its rounds, and the partner is locked for one of those. See journal/hot-pairs.md.

const (
	// MaxMergedOperationCount and MaxMergedSize bound the batches of a pair that one transaction commits, with the operation on its anchor.
	MaxMergedOperationCount = 256
	MaxMergedSize           = 256 << 10
	pairAnchorIndex         = 3 // The digit of the shared home that anchors the batches of a pair.
)

// IsMergeable reports whether operations are within the limits of merged batches.
func IsMergeable(operations []*pb.BatchOperation) bool {
	size := 0
	for _, operation := range operations {
		size += measureOperation(operation)
	}
	return len(operations) <= MaxMergedOperationCount && size <= MaxMergedSize
}

// buildAnchorKey returns a primary key for the transactions with queuedKey that id stands for. It follows queuedKey, and so usually shares its range.
func buildAnchorKey(queuedKey []byte, id uint64) []byte {
	return fmt.Appendf(slices.Clip(queuedKey), "\x00%016x%s%d", id, sharedHomeInfix, pairAnchorIndex)
}

// selectHotPartner returns the index of an operation on the only hot key beside the home key of request, or -1. The queued key of a pair
// has many more hot partners than its partner has, so pairs do not wait for each other in a cycle.
func (s *Sender) selectHotPartner(request *pb.ExecuteBatchRequest) (partnerIndex int) {
	if partnerIndex = -1; request.HomeRank <= maxSharingRank {
		return -1
	}
	for index, operation := range request.Operations {
		switch key := s.getHotKeyForRounds(request.Operations, operation); {
		case key.rank > 0 && key.load.home.isActive():
			return -1
		case key.rank == 0 || bytes.Equal(operation.Key, request.Operations[request.HomeIndex].Key):
		case key.rank > max(maxSharingRank, request.HomeRank-2),
			partnerIndex >= 0 && !bytes.Equal(operation.Key, request.Operations[partnerIndex].Key):
			return -1
		default:
			partnerIndex = index
		}
	}
	return partnerIndex
}

// sendToPartner makes one attempt of request at the leader of the key at partnerIndex. Its results are those of sendAttempt, or ErrFallback.
func (s *Sender) sendToPartner(ctx context.Context, request *pb.ExecuteBatchRequest, response *pb.ExecuteBatchResponse, partnerIndex int) error {
	queuedKey, partnerKey := request.Operations[request.HomeIndex].Key, request.Operations[partnerIndex].Key
	anchorKey := buildAnchorKey(queuedKey, uint64(reservation.HashKey(partnerKey)))
	queuedRoute, partnerRoute := s.connection.Router.GetCachedRoute(queuedKey), s.connection.Router.GetCachedRoute(partnerKey)
	if !s.mayUseFastPath(request) || !IsMergeable(request.Operations) || !s.connection.Coordinator.HasOnePhaseCommits() ||
		queuedRoute == nil || partnerRoute == nil || len(anchorKey) > kv.MaxKeySize || !kv.ContainsKey(queuedRoute.Range, anchorKey) ||
		NeedsSequenceSupport(request.Operations) && !s.mayMergeSequences(request.Operations, queuedKey, queuedRoute) ||
		s.forcedPairShare == 0 && !s.pairWaste.admitAttempt() {
		return ErrFallback
	}
	request.SharedHomeKey, request.PartnerOperationNumber = anchorKey, uint32(1+partnerIndex)
	err := s.callHome(ctx, partnerRoute, anchorKey, request, response)
	request.SharedHomeKey, request.PartnerOperationNumber = nil, 0
	isRejected := err != nil && !isUnknown(err) && kv.HasCode(err, pb.Code_CODE_WRITE_CONFLICT)
	if s.pairWaste.recordSample(isRejected); isRejected {
		response.Reset()
		return ErrFallback
	}
	return err
}

// mayMergeSequences reports whether the store of a pair can run operations, which have NeedsSequenceSupport, on the fast path.
func (s *Sender) mayMergeSequences(operations []*pb.BatchOperation, queuedKey []byte, queuedRoute *routing.Route) bool {
	return s.usesSequencedRounds() && !isCounter(operations, queuedKey) &&
		(&fastAttempt{operations: operations}).groupOperations(s.connection.Router, queuedRoute, queuedKey)
}

type pairKey struct{}

// WithPairs makes a Sender that is created under the returned context try share of its batches as pairs, so that tests cover them
// without hot keys. The first addition selects the partner, and the last the queued key.
func WithPairs(ctx context.Context, share float64) context.Context {
	return context.WithValue(ctx, pairKey{}, share)
}

func (s *Sender) sendForcedPair(ctx context.Context, request *pb.ExecuteBatchRequest, response *pb.ExecuteBatchResponse) error {
	operations, queuedIndex := request.Operations, selectBusiestOperation(request.Operations)
	partnerIndex := max(slices.IndexFunc(operations, func(o *pb.BatchOperation) bool { return isAddition(o.Kind) }), 0)
	if bytes.Equal(operations[partnerIndex].Key, operations[queuedIndex].Key) {
		return ErrFallback
	}
	defer func(index, rank uint32) { request.HomeIndex, request.HomeRank = index, rank }(request.HomeIndex, request.HomeRank)
	request.HomeIndex, request.HomeRank = uint32(queuedIndex), math.MaxUint32
	return s.sendToPartner(ctx, request, response, partnerIndex)
}

// MergedBatch is the batches of one pair that commit together.
type MergedBatch struct {
	Requests         []*pb.ExecuteBatchRequest // They have the same anchor, and together are mergeable.
	StartTS          kv.Timestamp
	ReservationOwner uint64 // Of the partner.
	HasHotPartner    bool
}

// Commit makes one attempt on the fast path, and returns the values of all operations in order. An error with CODE_OUTCOME_UNKNOWN
// leaves each batch to be resolved at the anchor. After any other error, none of them commits.
func (m *MergedBatch) Commit(ctx context.Context, router *routing.Router, c *coordinator.Coordinator) (*pb.ExecuteBatchResponse, error) {
	first, a := m.Requests[0], new(fastAttempt)
	for _, request := range m.Requests {
		a.operations, a.BatchIDs = appendOperations(a.operations, request.Operations), append(a.BatchIDs, request.BatchId)
	}
	a.operations = append(a.operations, &pb.BatchOperation{Kind: pb.OperationKind_OPERATION_KIND_REQUIRE_ABSENT, Key: first.SharedHomeKey})
	a.StartTS, a.PrimaryKey, a.ReservationOwner, a.Priority = m.StartTS, first.SharedHomeKey, m.ReservationOwner, first.Priority
	a.HoldStartTS = func(kv.Timestamp) func() { return func() {} } // The clients hold the ids, which are older.
	queuedKey, route := first.Operations[first.HomeIndex].Key, router.GetCachedRoute(a.PrimaryKey)
	if route != nil && !kv.ContainsKey(route.Range, queuedKey) {
		return nil, kv.NewError(pb.Code_CODE_WRITE_CONFLICT, "a split has separated key=%.64q from the anchor of its pair", queuedKey)
	}
	if isUsable := c.CanCommitOperations(route); !isUsable || !a.groupOperations(router, route, queuedKey) {
		if isUsable && NeedsSequenceSupport(a.operations) { // The client may have missed a split, and would repeat the pair.
			return nil, kv.NewError(pb.Code_CODE_WRITE_CONFLICT, "a sequenced insert or an appended result of the merged batches may need several ranges")
		}
		return nil, kv.NewError(pb.Code_CODE_UNAVAILABLE, "a range of the merged batches is unknown or unresponsive")
	}
	primary, response := &a.Ranges[len(a.Ranges)-1], new(pb.ExecuteBatchResponse)
	primary.Request.HasHotPartner = m.HasHotPartner
	switch commitTS, err := c.CommitOperations(ctx, &a.OperationsTransaction); {
	case commitTS != 0 && primary.IsEvaluated:
		a.collectValues(commitTS, response)
		response.QueuedKeyRank = primary.Response.QueuedKeyRank
		return response, nil
	case commitTS != 0:
		return nil, kv.NewError(pb.Code_CODE_OUTCOME_UNKNOWN, "the values of start_ts=%d are lost: resolve its batches", m.StartTS)
	case err == nil:
		return nil, newConditionError("an operation of the merged batches has failed")
	default:
		return nil, err
	}
}
