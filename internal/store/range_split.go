package store

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// maxSplitKeyCount bounds the ranges that one split command creates.
const maxSplitKeyCount = 256

// diskSizeInterval is the maximum age of a led range's disk size, which flushes and compactions change without a write.
const diskSizeInterval = time.Minute

func (s *store) serveSplitRange(ctx context.Context, request *pb.SplitRangeRequest, _ *pb.Empty) error {
	if err := validateKeys(request.Keys); err != nil {
		return err
	}
	if !slices.IsSortedFunc(request.Keys, bytes.Compare) {
		return kv.NewError(pb.Code_CODE_INVALID_ARGUMENT, "split keys are not in ascending order")
	}
	// Splitting from the right keeps the remaining keys in the range that this store leads.
	keys := slices.CompactFunc(slices.Clone(request.Keys), bytes.Equal)
	for len(keys) > 0 {
		view, err := s.findLeader(ctx, keys...)
		if err != nil {
			return err
		}
		firstIndex := max(len(keys)-maxSplitKeyCount, 0)
		if err := view.splitRange(ctx, keys[firstIndex:]); err == nil {
			keys = keys[:firstIndex]
		} else if !errors.Is(err, errViewChanged) {
			return err
		}
	}
	return nil
}

// splitRange makes each of keys, which are distinct, ascending and inside the range, the start of a range.
func (v *rangeView) splitRange(ctx context.Context, keys [][]byte) error {
	if bytes.Equal(keys[0], v.descriptor.StartKey) {
		keys = keys[1:]
	}
	if len(keys) == 0 {
		return nil
	}
	request, allocated := &pb.AllocateRangeIdsRequest{Count: uint32(len(keys))}, new(pb.AllocateRangeIdsResponse)
	if err := v.store.meta.Call(v.store.getCallContext(), transport.MethodAllocateRangeIDs, request, allocated); err != nil {
		return kv.NewError(pb.Code_CODE_UNAVAILABLE, "cannot allocate range ids: %v", err)
	}
	command := &pb.SplitCommand{Keys: keys}
	for i := range keys {
		command.RangeIds = append(command.RangeIds, allocated.FirstRangeId+uint64(i))
	}

	// Followers can apply the split, elect a leader for a new range and accept writes there before this replica has
	// applied it, so requests wait from now on.
	return v.suspendRequests(ctx, keys[len(keys)-1], func(view *rangeView) error { return view.proposeMessage(commandSplit, command) })
}

// suspendRequests waits for the earlier suspensions of the replica, invalidates its running requests, and makes new ones wait until run
// has returned. It passes run the view that precedes the suspension, because each load raises the range version. It returns
// errViewChanged unless that view is serving and contains lastKey.
func (r *replica) suspendRequests(ctx context.Context, lastKey []byte, run func(*rangeView) error) error {
	if r.suspensionMutex.LockWithContext(ctx) != nil {
		return r.store.newInterruptedError()
	}
	defer r.suspensionMutex.Unlock()
	current := r.view.Load()
	if !current.leadership.IsServing || !kv.ContainsKey(current.descriptor, lastKey) {
		return errViewChanged
	}
	resumed := make(chan struct{})
	r.updateView(func(view *rangeView) { view.resumed = resumed })
	defer close(resumed)
	defer r.updateView(func(view *rangeView) { view.resumed, view.resumeTime = nil, time.Now() })
	return run(current)
}

// splitDescriptor returns the descriptors into which command divides parent.
func splitDescriptor(parent *pb.RangeDescriptor, command *pb.SplitCommand) (left *pb.RangeDescriptor, right []*pb.RangeDescriptor) {
	boundaries := append(slices.Clone(command.Keys), parent.EndKey)
	left = parent.CloneVT()
	left.EndKey, left.Version = boundaries[0], parent.Version+uint64(len(command.Keys))
	for i, rangeID := range command.RangeIds {
		right = append(right, &pb.RangeDescriptor{
			RangeId: rangeID, StartKey: boundaries[i], EndKey: boundaries[i+1], Version: left.Version, Membership: parent.Membership,
			RecoveryWindows: parent.RecoveryWindows, Restore: parent.Restore,
		})
	}
	return left, right
}

func (r *replica) applySplit(command *pb.SplitCommand) error {
	view := r.view.Load()
	left, children := splitDescriptor(view.descriptor, command)
	right := make([]*pb.RangeState, len(children))
	for i, child := range children {
		right[i] = newInitialState(child)
		right[i].IdleMarkTs = r.idleMarkTS
	}
	r.requestSizeEstimate()
	return r.store.replicas.update(func() error {
		r.updateView(func(view *rangeView) { view.descriptor = left })
		ranges, err := r.columns.Split(r.getState(), right)
		if err != nil {
			return err
		}
		if err := r.store.addReplicas(ranges, view.leadership.IsServing); err != nil {
			return err
		}
		for _, rangeID := range command.RangeIds {
			r.group.WaivePromises(rangeID)
		}
		return nil
	})
}

// startSplit splits the range in the background at the key that findKey returns, unless that is nil.
func (v *rangeView) startSplit(reason string, findKey func() ([]byte, error)) {
	if v.isSplitting.Swap(true) {
		return
	}
	v.store.tasks.Go(func() {
		defer v.isSplitting.Store(false)
		key, err := findKey()
		if v.store.checkEngineError(err) != nil || key == nil || !kv.ContainsKey(v.descriptor, key) {
			return
		}
		if err := v.splitRange(v.store.ctx, [][]byte{key}); err != nil {
			v.requestSizeEstimate()
			return
		}
		v.store.logger.Info("range split", "range_id", v.descriptor.RangeId, "reason", reason)
	})
}

// requestSizeEstimate makes the next measureRanges estimate the size.
func (r *replica) requestSizeEstimate() { r.writtenBytes.Store(r.store.settings.Load().RangeSizeBytes) }

// checkSize estimates the size of a led range after enough writes, and splits the range if it is too large.
// It reports whether the estimate changed.
func (v *rangeView) checkSize() bool {
	const minReportedSize = 32 << 20 // A smaller range is reported as often as one of this size.
	maxSize := v.store.settings.Load().RangeSizeBytes
	if v.writtenBytes.Load() < min(maxSize, max(v.sizeBytes.Load(), minReportedSize))/32 {
		return time.Since(v.diskSizeTime) >= diskSizeInterval && v.updateDiskSize(v.sizeBytes.Load())
	}
	v.writtenBytes.Store(0)
	size, err := v.columns.EstimateSize()
	if v.store.checkEngineError(err) != nil {
		return false
	}
	if size > maxSize {
		v.startSplit("size", v.columns.FindSplitKey)
	}
	isDiskSizeChanged := v.updateDiskSize(size)
	return v.sizeBytes.Swap(size) != size || isDiskSizeChanged
}

// updateDiskSize estimates diskSizeBytes, and reports whether it changed.
func (v *rangeView) updateDiskSize(uncompressedSize uint64) bool {
	span := &pb.KeySpan{StartKey: v.descriptor.StartKey, EndKey: v.descriptor.EndKey}
	size := v.store.engine.EstimateDiskSize(span, uncompressedSize) + v.store.engine.EstimateOutcomeDiskSize(span)
	v.diskSizeTime = time.Now()
	return v.diskSizeBytes.Swap(size) != size
}
