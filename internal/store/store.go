package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/perkv/perkv/internal/admission"
	"github.com/perkv/perkv/internal/datadir"
	"github.com/perkv/perkv/internal/engine"
	"github.com/perkv/perkv/internal/fsutil"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/metaclient"
	"github.com/perkv/perkv/internal/multiraft"
	"github.com/perkv/perkv/internal/mvcc"
	"github.com/perkv/perkv/internal/node"
	"github.com/perkv/perkv/internal/reservation"
	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/routing"
	"github.com/perkv/perkv/internal/store/groupcommit"
	"github.com/perkv/perkv/internal/syncutil"
	"github.com/perkv/perkv/internal/transport"
	"github.com/perkv/perkv/internal/version"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const (
	resignTimeout = 5 * time.Second
	// redirectPeriod is how long a stopping store keeps answering with the new leaders.
	redirectPeriod = 100 * time.Millisecond
	drainInterval  = 10 * time.Millisecond
	// callTimeout is the least time that getCallContext leaves for a call to another node.
	callTimeout = time.Second
	// A visit to an idle replica costs 100 to 300 ns in cache misses, so each periodic scan takes about 0.1% of a core.
	scanIntervalPerReplica = 200 * time.Microsecond
)

// store is the running state of one node id.
type store struct {
	config     node.Config
	logger     *slog.Logger
	nodeID     kv.NodeID
	settings   *pb.ClusterSettings
	features   *version.Gate
	directory  *datadir.Directory
	listener   *transport.Server
	pool       *transport.Pool
	meta       *metaclient.Client
	router     *routing.Router
	engine     *mvcc.Engine
	host       *multiraft.Host
	stopRecord *pb.StopRecord // Not nil if the process reopens the store, which has then lost no sync.

	ctx         context.Context // Ends when the store stops. Its cause is the failure, if any.
	stop        context.CancelCauseFunc
	tasks       sync.WaitGroup
	callContext atomic.Pointer[context.Context]
	waiters     sync.Pool // Of *waiter.
	scans       scanLimiter

	replicas      replicaIndex
	quarantined   []multiraft.UninitializedReplica // Constant once the host has started.
	addresses     *addressBook
	metaPositions *metaPositions
	statuses      statusTable
	resolutions   resolutionTable
	reporter      reporter
	checksums     checksumTable
	reservations  reservation.Table
	ranks         reservation.RankTable
	executor      *groupcommit.Executor
	statistics    *statistics
	metrics       *node.ScopedRegisterer

	lockReservations lockReservationQueue

	readSafePoint, gcSafePoint atomic.Uint64
	availableBytes             atomic.Uint64
	isOracleUnavailable        atomic.Bool // The last request to the oracle failed.
	budget                     spaceBudget
	isDiskFull, isStopping     atomic.Bool
	compactionDone             chan struct{} // Of a compaction that has outlasted its wait. Owned by collectGarbage.
}

func newStore(config node.Config, directory *datadir.Directory, listener *transport.Server, pool *transport.Pool,
	meta *metaclient.Client, settings *pb.ClusterSettings, positions *metaPositions,
) *store {
	s := &store{
		config: config, nodeID: directory.GetIdentity().NodeID, settings: settings, directory: directory,
		listener: listener, pool: pool, meta: meta, router: routing.NewRouter(pool, meta), features: new(version.Gate),
		addresses: newAddressBook(meta), metaPositions: positions, metrics: node.NewScopedRegisterer(config.Metrics),
	}
	s.logger = config.Logger.With("node_id", s.nodeID)
	s.ctx, s.stop = context.WithCancelCause(context.Background())
	s.replicas.mutex = syncutil.NewIOMutex()
	s.waiters.New = newWaiter
	s.reporter.wake = make(chan struct{}, 1)
	s.statistics = newStatistics(s.metrics)
	s.scans = newScanLimiter(&s.statistics.commits)
	s.registerDiskMetrics()
	s.renewCallContext()
	return s
}

// startComponents recovers the replicas, compares the disk with recorded, and begins to serve.
func (s *store) startComponents(ctx context.Context, recorded *pb.LogPosition) error {
	clusterID, memoryLimit := s.directory.GetIdentity().ClusterID, s.config.MemoryLimit
	s.tasks.Go(func() { s.addresses.refreshAddresses(s.ctx) })
	s.runPeriodically(callTimeout, s.renewCallContext)
	s.checkDiskSpace()

	err := s.directory.CheckSubdirectories("log")
	if errors.Is(err, datadir.ErrCorrupt) {
		return fmt.Errorf("%w: %w", multiraft.ErrLogLost, err)
	} else if err != nil {
		return err
	}
	if err := s.directory.CheckSubdirectories("engine"); errors.Is(err, datadir.ErrCorrupt) {
		return fmt.Errorf("%w: %w", mvcc.ErrCorrupt, err)
	} else if err != nil {
		return err
	}
	var ranges []*mvcc.Range
	engineFS := &fsutil.ReadMonitor{FS: s.directory.GetFS()}
	s.engine, ranges, err = mvcc.OpenEngine(mvcc.Config{ClusterID: clusterID, Metrics: s.metrics, Config: engine.Config{
		FS: engineFS, Directory: s.directory.GetNodePath("engine"), MemoryLimit: admission.GetMemoryShares(memoryLimit).Engine,
		Logger: s.logger, OnFailure: s.stop, IsBusy: s.listener.IsBusy, WasOverloaded: s.listener.WasOverloaded,
		IsDiskFull: s.isDiskFull.Load, ReserveSize: s.directory.GetReserveSize(), MaxOpenTableCount: s.config.MaxOpenTableCount,
	}})
	if err != nil {
		return err
	}
	if err := s.openHost(engineFS.GetReadDelay); err != nil {
		return err
	}
	if err := s.replicas.update(func() error { return s.addReplicas(ranges, false) }); err != nil {
		return err
	}
	if err := s.startQuarantine(); err != nil {
		return err
	}
	if err := s.directory.MarkInitialized(); err != nil {
		return err
	}
	if err := s.host.Start(ctx, recorded); err != nil {
		return err
	}
	s.registerHandlers()
	s.startBatches()
	s.tasks.Go(s.sendHeartbeats)
	s.runPeriodically(spaceCheckInterval, s.checkDiskSpace)
	s.runPeriodically(5*recoveryInterval, s.releaseFormerNodes)
	members := metaMembers{directory: s.directory}
	s.runPeriodically(metaPositionsSaveInterval, func() {
		if err := errors.Join(s.metaPositions.savePositions(), members.saveMembers(s.meta.GetCluster())); err != nil {
			s.stop(err)
		}
	})
	s.runReplicaScans(sweepInterval, s.sweepExpiredLocks)
	s.runPeriodically(oracleProbeInterval, s.probeOracle)
	s.tasks.Go(s.refreshRoutes)
	s.runReplicaScans(safePointInterval, s.settleOldLocks)
	s.runReplicaScans(safePointInterval, s.collectGarbage)
	s.runReplicaScans(safePointInterval, s.answerRemovalCheck)
	s.runReplicaScans(loadInterval, s.measureRanges)
	s.runReplicaScans(servingInterval, s.collectServingRanges)
	s.logger.Info("store is serving", "address", s.config.AdvertiseAddress, "replica_count", len(ranges))
	return nil
}

func (s *store) openHost(getReadDelay func() time.Duration) (err error) {
	clusterID, memoryLimit := s.directory.GetIdentity().ClusterID, s.config.MemoryLimit
	segmentSize, maxLogSize := s.getLogSizes()
	resumption, err := s.loadResumption()
	if err != nil {
		return err
	}
	s.host, err = multiraft.OpenHost(multiraft.Config{
		NodeID: s.nodeID, ClusterID: clusterID, Address: s.config.AdvertiseAddress,
		FS: s.directory.GetFS(), Directory: s.directory.GetNodePath("log"), Server: s.listener, Pool: s.pool,
		Application: s, ResolveAddress: s.addresses.getAddress, LoopCount: min(max(runtime.GOMAXPROCS(0)/3, 1), 8),
		LogSegmentSize: segmentSize, MaxLogSize: maxLogSize,
		GetDiskState: s.getDiskState, SpendSpace: s.spendSpace, HasSpace: s.hasSpace, FreesSpace: s.freesSpace,
		AdmitSnapshot: s.admitSnapshot,
		MinVoterCount: int(s.settings.ReplicaCount),
		LogCacheSize:  min(admission.GetMemoryShares(memoryLimit).LogCache, 256<<20), Logger: s.logger, Metrics: s.metrics, OnFailure: s.stop,
		IsBusy:            s.isBusy,
		UpdateFences:      s.updateFences,
		Resumption:        resumption,
		StopRecord:        s.loadStopRecord(),
		GetServiceSilence: s.reporter.getMetaSilence, // A leader needs the oracle for commit timestamps.
		GetReadDelay:      getReadDelay, DecodeSplit: s.decodeSplit,
	})
	return err
}

func (s *store) registerHandlers() {
	s.registerNewWork()
	s.listener.EnableForwarding(s.pool)
	transport.Handle(s.listener, transport.MethodRelayTimestamps,
		transport.Handler[pb.GetTimestampsRequest, pb.GetTimestampsResponse]{ServeInline: s.meta.RelayTimestamps})
	transport.HandleFunc(s.listener, transport.MethodCommit, s.serveCommit)
	transport.HandleFunc(s.listener, transport.MethodRollback, s.serveRollback)
	transport.HandleFunc(s.listener, transport.MethodResolveLocks, s.serveResolveLocks)
	transport.HandleFunc(s.listener, transport.MethodCheckStatus, s.serveCheckStatus)
	transport.HandleFunc(s.listener, transport.MethodKeepAlive, s.serveKeepAlive)
	transport.HandleFunc(s.listener, transport.MethodReserveLockMemory, s.serveReserveLockMemory)
	transport.HandleFunc(s.listener, transport.MethodLoadRows, s.serveLoadRows)
	transport.HandleFunc(s.listener, transport.MethodSplitRange, s.serveSplitRange)
	transport.HandleFunc(s.listener, transport.MethodChangeReplicas, s.serveChangeReplicas)
	transport.HandleFunc(s.listener, transport.MethodTransferLeader, s.serveTransferLeader)
	transport.HandleFunc(s.listener, transport.MethodCheckRange, s.serveCheckRange)
	transport.HandleFunc(s.listener, transport.MethodRaiseSafePoint, s.serveRaiseSafePoint)
	transport.HandleFunc(s.listener, transport.MethodGetChecksum, s.serveGetChecksum)
}

// resignLeadership moves every led range elsewhere before a graceful stop.
func (s *store) resignLeadership() {
	s.isStopping.Store(true)
	s.reporter.requestHeartbeat()
	ctx, cancel := context.WithTimeout(s.ctx, resignTimeout)
	defer cancel()
	s.host.ResignLeadership(ctx)
	// A batch that ended with the process would leave its locks and reservations to their TTLs.
	for s.executor.HasBatches() && retry.Sleep(ctx, drainInterval) == nil {
	}
	_ = retry.Sleep(ctx, redirectPeriod)
	s.host.FenceAllPeers()
	s.host.FlushCheckpoints(ctx)
}

// closeComponents releases whatever startComponents has opened.
func (s *store) closeComponents() {
	s.stop(errors.New("store is stopping"))
	if s.engine != nil {
		s.engine.BeginClose()
	}
	var err error
	if s.host != nil {
		err = s.host.Close() // Ends the waits of the handlers.
	}
	if err == nil && s.isStopping.Load() {
		s.host.RecordFinalLogs()
		err = s.saveStopRecord()
	}
	s.listener.Close() // Waits for the handlers.
	s.tasks.Wait()
	if s.executor != nil {
		s.executor.Close()
	}
	s.router.Close()
	if s.engine != nil {
		err = errors.Join(err, s.engine.Close())
	}
	s.metrics.UnregisterAll()
	if err != nil {
		s.logger.Warn("closing the store failed", "error", err)
	}
}

// Flush implements multiraft.Application.
func (s *store) Flush() error {
	s.engine.WaitForSpareMemTable()
	return s.engine.Flush()
}

// runPeriodically calls task with pauses of interval until the store stops.
func (s *store) runPeriodically(interval time.Duration, task func()) {
	s.tasks.Go(func() {
		for retry.Sleep(s.ctx, interval) == nil {
			task()
		}
	})
}

// runReplicaScans is runPeriodically for a task that visits every replica. Its pauses are at least getScanInterval.
func (s *store) runReplicaScans(interval time.Duration, task func()) {
	s.tasks.Go(func() {
		for retry.Sleep(s.ctx, max(interval, s.getScanInterval())) == nil {
			task()
		}
	})
}

// getScanInterval returns the minimum time between two runs of a task that visits every replica.
func (s *store) getScanInterval() time.Duration {
	return time.Duration(len(s.replicas.listReplicas())) * scanIntervalPerReplica
}

// getCallContext returns a context that ends in one to two callTimeouts. Requests share it to avoid a timer each.
func (s *store) getCallContext() context.Context { return *s.callContext.Load() }

func (s *store) renewCallContext() {
	ctx, cancel := context.WithTimeout(s.ctx, 2*callTimeout)
	context.AfterFunc(ctx, cancel)
	s.callContext.Store(&ctx)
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

func (s *store) checkHealth() error {
	if err := cmp.Or(s.checkAwaitedPeers(), s.reporter.checkConnections()); err != nil {
		return err
	}
	switch {
	case s.isDiskFull.Load():
		return s.newDiskFullError()
	case s.host.IsDiskSlow():
		return errors.New("log syncs or table reads are slow: the store refuses leadership")
	case s.host.IsStalled():
		return errors.New("a log sync or an event loop has been blocked for seconds: check the disk")
	case s.host.HasStalledSnapshot():
		return errors.New("a write of an incoming snapshot has been blocked for seconds: check the disk")
	case !s.host.HasCaughtUp():
		return errors.New("store has restarted, and its replicas are catching up with their leaders")
	}
	if err := s.checkQuarantine(); err != nil || !s.reporter.isLagging.Load() {
		return err
	}
	return errors.New("some replicas lack recent commits, and are catching up with their leaders")
}
