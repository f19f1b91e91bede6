package store

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/perkv/perkv/internal/datadir"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/metaclient"
	"github.com/perkv/perkv/internal/multiraft"
	"github.com/perkv/perkv/internal/node"
	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/routing"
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
	config    node.Config
	logger    *slog.Logger
	nodeID    kv.NodeID
	settings  atomic.Pointer[pb.ClusterSettings] // From the last response of the meta leader. Never nil.
	features  *version.Gate
	directory *datadir.Directory
	listener  *transport.Server
	pool      *transport.Pool
	meta      *metaclient.Client
	router    *routing.Router
	host      *multiraft.Host

	ctx         context.Context // Ends when the store stops. Its cause is the failure, if any.
	stop        context.CancelCauseFunc
	tasks       sync.WaitGroup
	callContext atomic.Pointer[context.Context]
	waiters     sync.Pool // Of *waiter.

	replicas   replicaIndex
	addresses  *addressBook
	statistics *statistics
	metrics    *node.ScopedRegisterer
	isStopping atomic.Bool

	// Each of these belongs to the files with its prefix.
	txnState
	storageState
	recoveryState
	admissionState
	rangeState
}

func newStore(config node.Config, directory *datadir.Directory, listener *transport.Server, pool *transport.Pool,
	meta *metaclient.Client, settings *pb.ClusterSettings, positions *metaPositions,
) *store {
	s := &store{
		config: config, nodeID: directory.GetIdentity().NodeID, directory: directory,
		listener: listener, pool: pool, meta: meta, router: routing.NewRouter(pool, meta), features: directory.GetFeatures(),
		addresses: newAddressBook(meta), metrics: node.NewScopedRegisterer(config.Metrics),
	}
	s.logger = config.Logger.With("node_id", s.nodeID)
	s.ctx, s.stop = context.WithCancelCause(context.Background())
	s.replicas.mutex = syncutil.NewIOMutex()
	s.discards.offers, s.discards.isProven = map[*replica]oversizedOffer{}, make(chan struct{})
	s.settings.Store(settings)
	s.metaPositions = positions
	s.waiters.New = newWaiter
	s.reporter.wake = make(chan struct{}, 1)
	s.statistics = newStatistics(s.metrics)
	s.initializeAdmission()
	s.registerDiskMetrics()
	s.renewCallContext()
	return s
}

// startComponents recovers the replicas, compares the disk with recorded, and begins to serve.
func (s *store) startComponents(ctx context.Context, recorded *pb.LogPosition) error {
	s.tasks.Go(func() { s.addresses.refreshAddresses(s.ctx) })
	s.runPeriodically(callTimeout, s.renewCallContext)
	s.checkDiskSpace()
	if err := s.recoverReplicas(ctx, recorded); err != nil {
		return err
	}
	s.startAdmission()
	s.startTransactions()
	s.startStorage()
	s.startFeed()
	s.startRanges()
	s.startRecovery()
	s.logger.Info("store is serving", "address", s.config.AdvertiseAddress, "replica_count", len(s.replicas.listReplicas()))
	return nil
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
	s.shedder.Close()
	s.tasks.Wait()
	if s.executor != nil {
		s.executor.Close()
	}
	s.router.Close()
	if err == nil {
		s.discardProvenReplicas()
	}
	if s.engine != nil {
		err = errors.Join(err, s.engine.Close())
	}
	s.metrics.UnregisterAll()
	if err != nil {
		s.logger.Warn("closing the store failed", "error", err)
	}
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
