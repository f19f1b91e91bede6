package batch

import (
	"bytes"
	"slices"
	"sync/atomic"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/reservation"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// A batch on the fast path may name one key of its primary's range as queued. The leader then commits the batches that wait for that
// key in one command, each on the value that the previous one has left. Their other ranges are locked before they join the queue, so
// a slow store delays only its own batches, where a group at a home waits for the slowest store of all its batches.
// See journal/queued-commits.md.
const (
	// A home needs fewer commands once its groups have several batches for each range. A client therefore sends the batches of a key
	// to its home for homePreferenceDuration after one has followed that many others, and at least minSharingCount, in a group.
	homePreferenceDuration = time.Second
	// With more than maxHomeRangeCount ranges, a group waits for so many stores that one of them is usually slow.
	maxHomeRangeCount = 64
)

// selectBusiestOperation returns the index of the operation whose range commits last, if no key is known to be hot. Conditions tend
// to come first, and one that fails in the first request locks nothing. The last key that is incremented is the likeliest to be busy.
func selectBusiestOperation(operations []*pb.BatchOperation) int {
	for index, operation := range slices.Backward(operations) {
		if isAddition(operation.Kind) {
			return index
		}
	}
	return len(operations) - 1
}

// selectPrimaryBeside returns another key of operations in the range of queuedKey, which is descriptor, or nil. The commit records of
// a queued key and of its companion overlap in time, so neither can be a primary.
func selectPrimaryBeside(queuedKey []byte, descriptor *pb.RangeDescriptor, operations []*pb.BatchOperation) (primaryKey []byte) {
	for _, operation := range operations {
		if !bytes.Equal(operation.Key, queuedKey) && kv.ContainsKey(descriptor, operation.Key) && !isCounter(operations, operation.Key) {
			primaryKey = operation.Key
		}
	}
	return primaryKey
}

// homePreference records whether the batches of one hot key commit in large groups.
type homePreference struct{ endTime atomic.Int64 }

func (p *homePreference) isActive() bool { return time.Now().UnixNano() < p.endTime.Load() }

// recordGroupIndex records that a batch on the hot key with load has followed index others in a command or a group.
func (s *Sender) recordGroupIndex(load *hotKeyLoad, index uint32) {
	if load == nil || index < minSharingCount {
		return
	}
	if s.connection.Router.GetCachedRouteCount() <= min(int(index), maxHomeRangeCount) {
		load.home.endTime.Store(time.Now().Add(homePreferenceDuration).UnixNano())
	}
}

// recordQueuedCommit learns from response, which has committed a batch with queuedKey.
func (s *Sender) recordQueuedCommit(queuedKey []byte, response *pb.ExecuteBatchResponse) {
	hash := reservation.HashKey(queuedKey)
	s.hotKeys.recordRank(hash, response.QueuedKeyRank)
	s.recordGroupIndex(s.hotKeys.getKey(hash).load, response.QueueIndex)
}
