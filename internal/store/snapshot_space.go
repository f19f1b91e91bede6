package store

import (
	"math"

	"github.com/perkv/perkv/internal/mvcc"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// A snapshot frees space if the replica exceeds it by a minShrinkDivisor-th.
const minShrinkDivisor = 16

// freesSpace implements multiraft.Config.FreesSpace.
func (s *store) freesSpace(header []byte) bool {
	sink, err := s.engine.ReceiveSnapshot(header)
	if err != nil {
		return false
	}
	defer sink.Close()
	return s.isDiskFull.Load() && s.estimateReplacement(sink).freesSpace
}

// replacement describes the effect of a snapshot on a store that holds data of its range.
type replacement struct {
	hasLocalData, freesSpace bool
	diskSize                 int64 // Of the snapshot's tables. The writes of those check the disk again.
}

// estimateReplacement assumes that the snapshot compresses like the local replica. A quarantined one has no uncompressed
// size, so it counts as incompressible, and as at least as large as the snapshot.
func (s *store) estimateReplacement(sink *mvcc.SnapshotSink) replacement {
	descriptor, size := sink.GetState().GetRange(), sink.GetSize()
	estimateDiskSize := func(descriptor *pb.RangeDescriptor, maxSize int64) int64 {
		return int64(s.engine.EstimateDiskSize(&pb.KeySpan{StartKey: descriptor.StartKey, EndKey: descriptor.EndKey}, uint64(maxSize)))
	}
	var localSize, diskSize int64
	switch view := s.replicas.findSameRange(descriptor); {
	case view != nil:
		versionSize, err := view.columns.EstimateSize()
		if err != nil {
			return replacement{}
		}
		if localSize, diskSize = int64(versionSize)+view.columns.GetLockedSize(), size; localSize > 0 {
			diskSize = int64(float64(size) * float64(estimateDiskSize(view.descriptor, localSize)) / float64(localSize))
		}
	case s.engine.HasQuarantine():
		localSize = estimateDiskSize(descriptor, math.MaxInt64)
		diskSize = min(size, localSize)
	default:
		return replacement{}
	}
	return replacement{hasLocalData: true, freesSpace: localSize > size+size/minShrinkDivisor, diskSize: diskSize}
}

// admitSnapshot lets a store with a full disk receive only a range that it already has, even in quarantine. Beyond its budget,
// the snapshot must free space: a replica that lags learns of deletes in no other way.
func (s *store) admitSnapshot(sink *mvcc.SnapshotSink) error {
	if !s.isDiskFull.Load() {
		return nil
	}
	estimate := s.estimateReplacement(sink)
	if !estimate.hasLocalData || spendingFactor*estimate.diskSize > s.budget.spendableSize.Load() {
		return s.newDiskFullError()
	}
	if estimate.freesSpace {
		sink.AllowReserve()
		return nil
	}
	if spendingFactor*(s.budget.spentSize.Load()+estimate.diskSize) >= s.budget.spendableSize.Load() {
		return s.newDiskFullError()
	}
	s.spendSpace(estimate.diskSize)
	return nil
}
