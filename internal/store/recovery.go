package store

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"time"

	"github.com/perkv/perkv/internal/admission"
	"github.com/perkv/perkv/internal/datadir"
	"github.com/perkv/perkv/internal/fsutil"
	"github.com/perkv/perkv/internal/incident"
	"github.com/perkv/perkv/internal/multiraft"
	"github.com/perkv/perkv/internal/syncutil"
	"github.com/perkv/perkv/internal/transport"
	"github.com/perkv/perkv/internal/version"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// recoveryState is the part of a store that tells a complete disk, its own or a meta member's, from an old one.
type recoveryState struct {
	stopRecord    *pb.StopRecord                   // Not nil if the process reopens the store, which has then lost no sync.
	quarantined   []multiraft.UninitializedReplica // Constant once the host has started.
	metaPositions *metaPositions
	outbox        *incident.Outbox
	startBounds   []startBound // Constant once the host has started.
	epochs        *storeEpochs
	fenceCalls    *fenceCallTracker
	excluded      *excludedReplicas
}

// recoverReplicas opens the engine and the log, and starts the replicas once it has compared the disk with recorded.
func (s *store) recoverReplicas(ctx context.Context, recorded *pb.LogPosition) error {
	if err := s.directory.CheckSubdirectories("log"); errors.Is(err, datadir.ErrCorrupt) {
		return fmt.Errorf("%w: %w", multiraft.ErrLogLost, err)
	} else if err != nil {
		return err
	}
	engineFS := &fsutil.ReadMonitor{FS: s.directory.GetFS()}
	ranges, err := s.openEngine(engineFS)
	if err != nil {
		return err
	}
	if err := s.openHost(engineFS.GetReadDelay); err != nil {
		return err
	}
	if err := s.replicas.update(func() error { return s.addReplicas(ranges, false) }); err != nil {
		return err
	}
	if err := s.measureStartBounds(); err != nil {
		return err
	}
	if err := s.startQuarantine(); err != nil {
		return err
	}
	if err := s.directory.MarkInitialized(); err != nil {
		return err
	}
	s.startOutbox()
	return s.host.Start(ctx, recorded)
}

func (s *store) openHost(getReadDelay func() time.Duration) (err error) {
	clusterID, shares := s.directory.GetIdentity().ClusterID, admission.GetMemoryShares(s.config.MemoryLimit)
	segmentSize, maxLogSize := getLogSizes(s.config, s.directory)
	resumption, err := s.loadResumption()
	if err != nil {
		return err
	}
	s.excluded = newExcludedReplicas()
	s.host, err = multiraft.OpenHost(multiraft.Config{
		NodeID: s.nodeID, ClusterID: clusterID, Address: s.config.AdvertiseAddress,
		FS: s.directory.GetFS(), Directory: s.directory.GetNodePath("log"), Server: s.listener, Pool: s.pool,
		Application: s, ResolveAddress: s.addresses.getAddress, LoopCount: min(max(runtime.GOMAXPROCS(0)/3, 1), 8),
		LogSegmentSize: segmentSize, MaxLogSize: maxLogSize,
		GetDiskState: s.getDiskState, SpendSpace: s.spendSpace, HasSpace: s.hasSpace, FreesSpace: s.freesSpace,
		AdmitSnapshot:    s.admitSnapshot,
		GetMinVoterCount: s.getReplicaCount,
		LogCacheSize:     shares.LogCache, MaxQueueSize: shares.RaftQueues, Logger: s.logger, Metrics: s.metrics, OnFailure: s.stop,
		GetCPUTime:           s.config.GetCPUTime,
		IsFlushPremature:     s.isFlushPremature,
		IsBusy:               s.isBusy,
		PrefersLazyFollowers: s.config.PrefersLazyFollowers,
		UpdateFences:         s.updateFences,
		Resumption:           resumption,
		RequestRemoval:       s.excluded.addReplica,
		CheckReplacement:     s.checkReplacement,
		RecordDiscard:        s.recordDiscard,
		MayExtendFenceRecord: func() bool { return s.features.IsActive(version.ExtendedFenceRecord) },
		RelocatesAllLogs:     s.config.RelocatesAllLogs,
		MayRelocateEntries:   func() bool { return s.features.IsActive(version.LogRelocation) },
		StopRecord:           s.loadStopRecord(),
		GetServiceSilence:    s.reporter.getMetaSilence, // A leader needs the oracle for commit timestamps.
		GetReadDelay:         getReadDelay, DecodeSplit: s.decodeSplit,
	})
	return err
}

// startRecovery begins to save what other nodes need after a restart, and to delete the data of former node ids.
func (s *store) startRecovery() {
	transport.HandleFunc(s.listener, transport.MethodRebuildRanges, (&rangeRebuilder{store: s, mutex: syncutil.NewIOMutex()}).rebuildRanges)
	transport.HandleFunc(s.listener, transport.MethodScanTransactions, s.serveScanTransactions)
	s.tasks.Go(s.deleteExcludedReplicas)
	s.runPeriodically(5*recoveryInterval, s.releaseFormerNodes)
	s.runPeriodically(idleMarkInterval, s.markIdleRanges)
	members := metaMembers{directory: s.directory}
	s.runPeriodically(metaPositionsSaveInterval, func() {
		if err := errors.Join(s.metaPositions.savePositions(), members.saveMembers(s.meta.GetCluster())); err != nil {
			s.stop(err)
		}
	})
}
