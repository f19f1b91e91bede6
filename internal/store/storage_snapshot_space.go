package store

import (
	"math"

	"github.com/perkv/perkv/internal/multiraft"
	"github.com/perkv/perkv/internal/mvcc"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const (
	// A snapshot frees space if the replica exceeds it by a minShrinkDivisor-th.
	minShrinkDivisor = 16
	// snapshotOverheadSize exceeds the tables of an empty snapshot, which even an exhausted store must accept.
	snapshotOverheadSize = 16 << 10
)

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
	diskSize                 int64 // Of the snapshot's tables. chargeStagedTables corrects it.
	localDiskSize            int64 // Of the replaced data, including its garbage.
}

// estimateReplacement assumes that the snapshot compresses like the local replica. A quarantined one has no uncompressed
// size, so it counts as incompressible, and as at least as large as the snapshot. Both copies are taken to have the same outcomes.
func (s *store) estimateReplacement(sink *mvcc.SnapshotSink) replacement {
	descriptor, size := sink.GetState().GetRange(), sink.GetSize()
	estimateDiskSize := func(descriptor *pb.RangeDescriptor) int64 {
		return int64(s.engine.EstimateDiskSize(&pb.KeySpan{StartKey: descriptor.StartKey, EndKey: descriptor.EndKey}, math.MaxInt64))
	}
	var localSize, diskSize, localDiskSize int64
	switch view := s.replicas.findSameRange(descriptor); {
	case view != nil:
		versionSize, err := view.columns.EstimateSize()
		if err != nil {
			return replacement{}
		}
		localDiskSize = estimateDiskSize(view.descriptor)
		if localSize, diskSize = int64(versionSize)+view.columns.GetLockedSize(), size; localSize > 0 {
			diskSize = int64(float64(size) * float64(min(localDiskSize, localSize)) / float64(localSize))
		}
	case s.engine.HasQuarantine():
		localDiskSize = estimateDiskSize(descriptor)
		localSize, diskSize = localDiskSize, min(size, localDiskSize)
	default:
		return replacement{}
	}
	outcomeSize := int64(s.engine.EstimateOutcomeDiskSize(&pb.KeySpan{StartKey: descriptor.StartKey, EndKey: descriptor.EndKey}))
	return replacement{
		hasLocalData: true, freesSpace: localSize > size+size/minShrinkDivisor,
		diskSize: diskSize + outcomeSize, localDiskSize: localDiskSize + outcomeSize,
	}
}

// snapshotCharge accounts for the staged tables of one snapshot on a full disk.
type snapshotCharge struct {
	spendableSize int64 // At the admission.
	coveredSize   int64 // What the admission has spent, or what the installation frees.
	excessSize    int64 // The staged bytes above coveredSize. The installation spends them.
	isRequired    bool  // Its range has no quorum without this store, so the earlier spending does not count.
}

// admitSnapshot implements multiraft.Config.AdmitSnapshot. A store with a full disk receives only a range that it already has,
// even in quarantine. Beyond its budget, the snapshot must free space: a replica that lags learns of deletes in no other way.
// A required snapshot only has to fit twice: no GC could renew the budget while its range is unavailable.
func (s *store) admitSnapshot(sink multiraft.SnapshotSink, isRequired bool) error {
	incoming := sink.(*incomingSnapshot)
	if !s.isDiskFull.Load() {
		if !isRequired {
			incoming.initialAvailableBytes = s.availableBytes.Load()
		}
		return nil
	}
	estimate, spendableSize := s.estimateReplacement(incoming.SnapshotSink), s.budget.spendableSize.Load()
	if !estimate.hasLocalData {
		estimate.diskSize = incoming.GetSize()
	}
	if !estimate.hasLocalData && !isRequired {
		return s.newDiskFullError()
	}
	if spendingFactor*estimate.diskSize > spendableSize {
		if estimate.freesSpace && !isRequired {
			s.recordOversizedOffer(incoming.GetState(), estimate, s.availableBytes.Load())
		}
		if !estimate.freesSpace && !isRequired || spendableSize <= 0 || !s.budget.sampler.tryStart() {
			return s.newDiskFullError()
		}
		incoming.isSampled, incoming.awaitsSample = true, true
	}
	if estimate.freesSpace || isRequired {
		incoming.AllowReserve()
		incoming.charge = &snapshotCharge{spendableSize: spendableSize, coveredSize: estimate.localDiskSize, isRequired: isRequired}
		return nil
	}
	if spendingFactor*(s.budget.spentSize.Load()+estimate.diskSize) >= spendableSize {
		return s.newDiskFullError()
	}
	s.spendSpace(estimate.diskSize)
	incoming.charge = &snapshotCharge{spendableSize: spendableSize, coveredSize: estimate.diskSize}
	return nil
}

// chargeStagedTables applies the limits of admitSnapshot to the bytes that the transfer has written, because the snapshot may
// compress worse than the local replica.
func (i *incomingSnapshot) chargeStagedTables() error {
	b, charge := &i.store.budget, i.charge
	if charge == nil {
		return nil
	}
	size := i.GetStagedSize()
	excessSize := max(size-charge.coveredSize, 0)
	chargedSize := b.stagedSize.Add(excessSize - charge.excessSize)
	charge.excessSize = excessSize
	if !charge.isRequired {
		chargedSize += b.spentSize.Load()
	}
	exceedsBudget := excessSize > snapshotOverheadSize && spendingFactor*chargedSize >= charge.spendableSize
	if (exceedsBudget || spendingFactor*(size-snapshotOverheadSize) > charge.spendableSize) && i.store.isDiskFull.Load() {
		return i.store.newDiskFullError()
	}
	return nil
}
