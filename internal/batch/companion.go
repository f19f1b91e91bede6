package batch

import (
	"bytes"
	"context"
	"math/rand/v2"
	"slices"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/reservation"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// A busy balance with numbered entries has two hot keys: the balance and the counter of its entries. The same batches change both, so
// the counter is the companion of the queued key, and its rounds serve both. See journal/sequenced-rounds.md.

// selectCompanion returns the index of the sequenced insert whose counter accompanies queuedKey in the range descriptor, or -1.
// It prefers one that appends the value of queuedKey.
func selectCompanion(operations []*pb.BatchOperation, queuedKey []byte, descriptor *pb.RangeDescriptor) (companionIndex int) {
	companionIndex = -1
	for index, operation := range operations {
		if !isSequenced(operation) || bytes.Equal(operation.Key, queuedKey) || !kv.ContainsKey(descriptor, operation.Key) {
			continue
		}
		companionIndex = index
		if slices.ContainsFunc(operation.ResultIndexes, func(resultIndex int64) bool { return bytes.Equal(operations[resultIndex].Key, queuedKey) }) {
			break
		}
	}
	return companionIndex
}

type sequencedRoundsKey struct{}

// WithSequencedRounds makes a Sender that is created under the returned context use companions with any number of ranges, so that tests
// cover them on small clusters.
func WithSequencedRounds(ctx context.Context) context.Context {
	return context.WithValue(ctx, sequencedRoundsKey{}, true)
}

// usesSequencedRounds reports whether sequenced inserts and appended results may commit in rounds and pairs. With few ranges, the groups
// of a home wait for few stores, and taking turns with rounds on two keys would only delay them.
func (s *Sender) usesSequencedRounds() bool {
	return (s.areSequencedRoundsForced || s.connection.Router.GetCachedRouteCount() > maxHomeRangeCount) && s.connection.Coordinator.HasSequencedRounds()
}

func isCounter(operations []*pb.BatchOperation, key []byte) bool {
	return slices.ContainsFunc(operations, func(o *pb.BatchOperation) bool { return isSequenced(o) && bytes.Equal(o.Key, key) })
}

// mayQueueKey reports whether operations may wait for key in rounds. A hot counter without a hot addition commits at its home.
func (s *Sender) mayQueueKey(operations []*pb.BatchOperation, key []byte) bool {
	return !slices.ContainsFunc(operations, isSequenced) || s.usesSequencedRounds() && !isCounter(operations, key)
}

// getHotKeyForRounds returns what the client knows of the key of operation, which is one of operations. A counter in the range of a hot
// addition counts as a part of that key, and so as not hot.
func (s *Sender) getHotKeyForRounds(operations []*pb.BatchOperation, operation *pb.BatchOperation) hotKey {
	key := s.getHotKey(operations, operation)
	if key.rank == 0 || !isSequenced(operation) || !s.usesSequencedRounds() {
		return key
	}
	route := s.connection.Router.GetCachedRoute(operation.Key)
	if route != nil && slices.ContainsFunc(operations, func(other *pb.BatchOperation) bool {
		return isAddition(other.Kind) && kv.ContainsKey(route.Range, other.Key) && s.getHotKey(operations, other).rank > 0
	}) {
		return hotKey{}
	}
	return key
}

// getHotKey is getHotKeyForRounds for the choice of a home, which must agree with the stores' ranks.
func (s *Sender) getHotKey(_ []*pb.BatchOperation, operation *pb.BatchOperation) hotKey {
	return s.hotKeys.getKey(reservation.HashKey(operation.Key))
}

// appendAnchor returns a copy of operations that also locks a new key beside queuedKey, and that key. It is the primary of a batch whose
// other keys in the range descriptor are counters and rows. The key is nil if it is outside the range, or if the batch has no room for it.
func appendAnchor(operations []*pb.BatchOperation, queuedKey []byte, descriptor *pb.RangeDescriptor) ([]*pb.BatchOperation, []byte) {
	anchorKey := buildAnchorKey(queuedKey, rand.Uint64())
	anchored := append(slices.Clip(operations), &pb.BatchOperation{Kind: pb.OperationKind_OPERATION_KIND_REQUIRE_ABSENT, Key: anchorKey})
	if len(anchorKey) > kv.MaxKeySize || !kv.ContainsKey(descriptor, anchorKey) || !IsSmall(anchored) {
		return operations, nil
	}
	return anchored, anchorKey
}
