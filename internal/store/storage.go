package store

import (
	"errors"
	"fmt"
	"runtime"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/semaphore"

	"github.com/perkv/perkv/internal/admission"
	"github.com/perkv/perkv/internal/datadir"
	"github.com/perkv/perkv/internal/engine"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/mvcc"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// storageState is the part of a store that manages its data files and its disk space.
type storageState struct {
	engine                     *mvcc.Engine
	stagingSlots               *semaphore.Weighted // For the chunks of incoming snapshots.
	checksums                  checksumTable
	readSafePoint, gcSafePoint atomic.Uint64
	outcomeSafePoints          outcomeSafePoints
	availableBytes             atomic.Uint64
	budget                     spaceBudget
	discards                   discardState
	isDiskFull                 atomic.Bool
	compactionDone             chan struct{} // Of a compaction that has outlasted its wait. Owned by collectGarbage.
}

// openEngine opens s.engine on fs, and returns its ranges.
func (s *store) openEngine(fs vfs.FS) (ranges []*mvcc.Range, err error) {
	if err := s.directory.CheckSubdirectories("engine"); errors.Is(err, datadir.ErrCorrupt) {
		return nil, fmt.Errorf("%w: %w", mvcc.ErrCorrupt, err)
	} else if err != nil {
		return nil, err
	}
	// Staging a snapshot is bound by the CPU, and half of the processors stay free for requests.
	s.stagingSlots = semaphore.NewWeighted(int64(max(runtime.GOMAXPROCS(0)/2, 2)))
	s.engine, ranges, err = mvcc.OpenEngine(mvcc.Config{
		ClusterID: s.directory.GetIdentity().ClusterID, Metrics: s.metrics, GetFenceTS: s.epochs.fenceTS.Load,
		Config: engine.Config{
			FS: fs, Directory: s.directory.GetNodePath("engine"), Logger: s.logger, OnFailure: s.stop,
			MemoryLimit: admission.GetMemoryShares(s.config.MemoryLimit).Engine, MaxOpenTableCount: s.config.MaxOpenTableCount,
			IsBusy: s.load.IsBusy, WasOverloaded: s.shedder.WasOverloaded, GetWorkTime: s.config.GetWorkTime,
			IsDiskFull: s.isDiskFull.Load, ReserveSize: s.directory.GetReserveSize(),
		},
	})
	return ranges, err
}

// startStorage begins to serve checksums and safe points, to watch the disk space and to collect garbage.
func (s *store) startStorage() {
	transport.HandleFunc(s.listener, transport.MethodCheckRange, s.serveCheckRange)
	transport.HandleFunc(s.listener, transport.MethodGetChecksum, s.serveGetChecksum)
	transport.HandleFunc(s.listener, transport.MethodRaiseSafePoint, s.serveRaiseSafePoint)
	transport.HandleFunc(s.listener, transport.MethodSetRestoreState, s.serveSetRestoreState)
	s.runPeriodically(spaceCheckInterval, s.checkDiskSpace)
	s.runPeriodically(5*recoveryInterval, s.proveDiscards)
	s.runReplicaScans(safePointInterval, s.collectGarbage)
}

// Flush implements multiraft.Application.
func (s *store) Flush() error {
	s.engine.WaitForSpareMemTable()
	return s.engine.Flush()
}

// isFlushPremature implements multiraft.Config.IsFlushPremature. On a full disk, checkpoints bound the unflushed writes.
func (s *store) isFlushPremature() bool {
	return !s.isDiskFull.Load() && !s.engine.IsMemTableNearlyFull()
}

// getSafePoint returns the lowest timestamp at which this store's data is complete. Read it after the data: garbage
// collection raises it before it deletes anything.
func (s *store) getSafePoint() kv.Timestamp {
	return max(s.readSafePoint.Load(), s.engine.GetSafePoint())
}

func (s *store) checkSafePoint(ts kv.Timestamp) error {
	safePoint := s.getSafePoint()
	if ts >= safePoint {
		return nil
	}
	err := kv.NewError(pb.Code_CODE_SNAPSHOT_TOO_OLD,
		"timestamp %d is below the safe point %d: use a newer snapshot, or create a hold in advance", ts, safePoint)
	err.Timestamp = safePoint
	return err
}

// checkEngineError stops the store if err, which package mvcc returned, is a disk failure.
func (s *store) checkEngineError(err error) error {
	if err == nil {
		return nil
	}
	if _, isAnswer := errors.AsType[*pb.Error](err); isAnswer {
		return err
	}
	if errors.Is(err, mvcc.ErrDiskFull) {
		return s.newDiskFullError()
	}
	s.stop(fmt.Errorf("storage engine failed: %w", err))
	return kv.NewError(pb.Code_CODE_UNAVAILABLE, "storage engine of node_id=%d failed: %v", s.nodeID, err)
}

func (s *store) newDiskFullError() error {
	return kv.NewError(pb.Code_CODE_DISK_FULL, "disk of store %s has only %d bytes available: free space or add stores",
		s.config.AdvertiseAddress, s.availableBytes.Load())
}
