package store

import (
	"sync/atomic"
	"time"

	"github.com/perkv/perkv/internal/datadir"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/multiraft"
	"github.com/perkv/perkv/internal/node"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// A delete takes space until garbage collection and a compaction return more, and those need space too. A store with a
// full disk therefore spends only about half of what it has left, on deletes or as a follower. It is then exhausted until that
// garbage is collected.

const (
	spaceCheckInterval = 100 * time.Millisecond
	// spendingFactor covers a recent entry, which takes space in the log and in a table.
	spendingFactor = 2
	// burstFactor limits a burst of entries to a quarter of the space. With its tables, it takes half.
	burstFactor       = 3
	maxSmallEntrySize = 64 << 10
	// A backlog above a smallBacklogDivisor-th of the reserve leaves a garbageReserveDivisor-th, at most half of the largest ballast.
	smallBacklogDivisor, garbageReserveDivisor = 1024, 4
	maxGarbageReserveSize                      = 64 << 20
	// A backlog uses the space for GC only while uncheckedSize is at most spendableSize/uncheckedSizeDivisor.
	uncheckedSizeDivisor = 16
	// A log of the reserve's size has reserveSegmentCount segments.
	reserveSegmentCount = 16
	minLogReserveSize   = 1 << 20
	// maxTransientExhaustion exceeds the time for which a burst of entries, or a flush that is repeated, exhausts a disk.
	maxTransientExhaustion = 5 * time.Second
)

// spaceBudget limits the writes to a full disk.
type spaceBudget struct {
	spendableSize atomic.Int64
	// spentSize counts the entries and snapshots since the last renewal, or the last check that found the disk not full.
	spentSize     atomic.Int64
	uncheckedSize atomic.Int64  // Recent entries, which may be unwritten or unapplied. Each check halves it.
	stagedSize    atomic.Int64  // The sum of excessSize over the running snapshot transfers.
	requestSize   atomic.Int64  // Of the running prewrites and loads.
	lowThreshold  atomic.Uint64 // The available bytes into which meta plans no copy.
	collectedTS   atomic.Uint64 // Every replica has attempted to collect its garbage at this safe point.
	sampler       snapshotSampler

	// Only checkDiskSpace uses these.
	initialSize int64        // spendableSize when spentSize was 0.
	exhaustedTS kv.Timestamp // About when the budget was used up, or 0.
}

// getDiskState implements multiraft.Config.GetDiskState.
func (s *store) getDiskState() multiraft.DiskState {
	b, isFull, halfReserveSize := &s.budget, s.isDiskFull.Load(), s.directory.GetReserveSize()/2
	spendableSize := b.spendableSize.Load()
	// Between two checks, the backlog of a follower can take the whole reserve of a disk that was not full.
	switch remainingSize := spendableSize - b.spentSize.Load() - burstFactor*b.uncheckedSize.Load(); {
	case remainingSize <= 0, !isFull && remainingSize <= halfReserveSize:
		return multiraft.DiskExhausted
	case isFull && spendableSize < halfReserveSize:
		return multiraft.DiskCritical
	case isFull:
		return multiraft.DiskFull
	}
	return multiraft.DiskAvailable
}

// spendSpace accounts for size bytes that the store is about to write.
func (s *store) spendSpace(size int64) {
	s.budget.spentSize.Add(size)
	s.budget.uncheckedSize.Add(size)
}

// hasSpace implements multiraft.Config.HasSpace. Small entries, such as commits, may take the rest of the ballast. A large
// one leaves space for its flush. After other entries, it also leaves the reserve, and otherwise waits for the next checks.
// On an exhausted disk, a backlog leaves the space that garbage collection needs: every range may have a small one.
// Unless isOptional is set, it may use that space too, but only once spendableSize reflects the previous entries.
func (s *store) hasSpace(size int64, isBacklog, isOptional bool) bool {
	spendableSize, uncheckedSize := s.budget.spendableSize.Load(), s.budget.uncheckedSize.Load()
	if reserveSize := s.directory.GetReserveSize(); isBacklog && size > min(reserveSize/smallBacklogDivisor, maxSmallEntrySize) &&
		s.getDiskState() == multiraft.DiskExhausted {
		if spendingFactor*(uncheckedSize+size) <= spendableSize-min(reserveSize/garbageReserveDivisor, maxGarbageReserveSize) {
			return true
		}
		if isOptional || uncheckedSize > max(spendableSize, 0)/uncheckedSizeDivisor {
			return false
		}
	}
	if uncheckedSize > maxSmallEntrySize && !s.isDiskFull.Load() {
		spendableSize -= s.directory.GetReserveSize()
	}
	return size <= maxSmallEntrySize || spendingFactor*(uncheckedSize+size) <= spendableSize
}

func (s *store) checkDiskSpace() {
	b := &s.budget
	b.uncheckedSize.Add(-(b.uncheckedSize.Load() + 1) / 2)
	var pendingSize int64
	if s.engine != nil {
		pendingSize = s.engine.GetUnwrittenSize()
	}
	s.directory.SetPendingSize(pendingSize)
	availableBytes, isFull := s.directory.CheckSpace()
	s.availableBytes.Store(availableBytes)
	b.spendableSize.Store(s.directory.GetSpendableSize())
	b.lowThreshold.Store(uint64(2*s.directory.GetReserveSize() + pendingSize))
	switch {
	case !s.isDiskFull.Load() || b.exhaustedTS != 0 && s.mayRenewBudget():
		b.spentSize.Store(0)
		b.initialSize, b.exhaustedTS = b.spendableSize.Load(), 0
	case s.getDiskState() != multiraft.DiskExhausted:
		b.exhaustedTS = 0
	case b.exhaustedTS == 0: // A store that leads no range fetches no timestamps.
		b.exhaustedTS = max(s.meta.GetHighestTimestamp(), s.readSafePoint.Load()+s.settings.Load().GcRetentionMs<<kv.LogicalBits)
	}
	if s.isDiskFull.Swap(isFull) != isFull {
		s.logger.Warn("disk space state changed", "is_full", isFull, "available_bytes", availableBytes)
	}
}

// mayRenewBudget reports whether the spent space has returned, or will not return unless a range may delete more. A
// follower that no range needs keeps what it has left.
func (s *store) mayRenewBudget() bool {
	b := &s.budget
	if b.collectedTS.Load() < b.exhaustedTS {
		return false
	}
	for view := range s.replicas.listViews() {
		if view.group.GetDiskState() == multiraft.DiskExhausted {
			return true
		}
	}
	return b.spendableSize.Load() >= b.initialSize
}

// checkWriteSpace refuses a write that would use up the reserve of a voter that it needs. growingSize is 0 if it only
// deletes, and otherwise its part of requestSize.
func (v *rangeView) checkWriteSpace(growingSize int) error {
	s, state := v.store, v.group.GetDiskState()
	// An entry takes space in the log and in a table, and the other leaders send this store as much as it sends them.
	b, factor := &s.budget, spendingFactor*int64(s.settings.Load().ReplicaCount)
	var keptSize int64
	if !s.isDiskFull.Load() {
		keptSize = s.directory.GetReserveSize()
	}
	isGrowing, ownSize := growingSize > 0, factor*int64(growingSize)
	isTooLarge := isGrowing && ownSize > b.spendableSize.Load()-keptSize/2
	concurrentSize := spendingFactor*b.uncheckedSize.Load() + factor*b.requestSize.Load() - ownSize
	exhaustionDuration := v.updateExhaustionDuration(state == multiraft.DiskExhausted)
	switch {
	case isGrowing && (state != multiraft.DiskAvailable || isTooLarge && !s.isDiskFull.Load()):
		return kv.NewError(pb.Code_CODE_DISK_FULL, "range_id=%d has no majority of stores with disk space, and store %s has %d "+
			"bytes available: free space, delete rows or add stores", v.descriptor.RangeId, s.config.AdvertiseAddress, s.availableBytes.Load())
	case state == multiraft.DiskExhausted && exhaustionDuration < maxTransientExhaustion:
		return kv.NewError(pb.Code_CODE_UNAVAILABLE, "the stores of range_id=%d need their last disk space for recent writes",
			v.descriptor.RangeId)
	case state == multiraft.DiskExhausted:
		return kv.NewError(pb.Code_CODE_DISK_FULL, "the stores of range_id=%d need their last disk space for garbage collection: "+
			"free space, or release old holds and retry after the GC retention", v.descriptor.RangeId)
	case s.getDiskState() == multiraft.DiskExhausted, isTooLarge:
		return kv.NewError(pb.Code_CODE_UNAVAILABLE, "disk of store %s is full: it is handing over range_id=%d",
			s.config.AdvertiseAddress, v.descriptor.RangeId)
	case isGrowing && concurrentSize > 0 && ownSize+concurrentSize > b.spendableSize.Load()-keptSize:
		return kv.NewError(pb.Code_CODE_OVERLOADED, "store %s has too little disk space for its concurrent writes: retry later",
			s.config.AdvertiseAddress)
	}
	return nil
}

// updateExhaustionDuration returns for how long every call has had isExhausted set.
func (r *replica) updateExhaustionDuration(isExhausted bool) time.Duration {
	switch startTime := r.exhaustionTime.Load(); {
	case isExhausted && startTime != nil:
		return time.Since(*startTime)
	case isExhausted:
		r.exhaustionTime.Store(new(time.Now()))
	case startTime != nil:
		r.exhaustionTime.Store(nil)
	}
	return 0
}

// getLogSizes returns the segment size and the maximum size of the Raft log. The log takes at most 5% of the disk. On
// a small disk that is the reserve, which thus bounds the unflushed writes. The largest log holds the entries of two memtables.
func getLogSizes(config node.Config, directory *datadir.Directory) (segmentSize, maxSize int64) {
	memoryLimit, reserveSize := config.MemoryLimit, max(directory.GetReserveSize(), minLogReserveSize)
	return min(memoryLimit/128, 32<<20, reserveSize/reserveSegmentCount),
		min(memoryLimit/8, 2<<30, max(reserveSize, directory.GetDiskSize()/20))
}

// IsDiskFull reports whether the node's disk is full, also while that keeps it from starting.
func (s *Server) IsDiskFull() bool { return s.directory.WasFull() }
