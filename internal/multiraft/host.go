package multiraft

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/perkv/perkv/internal/event"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/transport"
	"github.com/perkv/perkv/internal/wal"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const defaultMaxLogSize = 1 << 30

// Config configures a Host.
type Config struct {
	NodeID      kv.NodeID
	ClusterID   uint64
	Address     string // Advertised to peers, which reply to it.
	FS          vfs.FS
	Directory   string
	Server      *transport.Server
	Pool        *transport.Pool
	Application Application
	// ResolveAddress returns the address of nodeID, or "" if it is not known yet. It must not block.
	ResolveAddress func(nodeID kv.NodeID) string
	// GetServiceSilence, if not nil, returns how long a service that leaders need has not answered this node. The node
	// then yields to voters that do reach the service. It must not block.
	GetServiceSilence func() time.Duration
	// GetReadDelay, if not nil, returns the age of the application's oldest pending disk read. The host calls it from
	// one goroutine, once a tick, and treats the result like the delay of a log sync.
	GetReadDelay func() time.Duration
	// GetCPUTime, if not nil, returns the CPU time of the process for CreateHealthReport.
	GetCPUTime func() time.Duration
	// GetDiskState, if not nil, must not block. It requires LogSegmentSize.
	GetDiskState func() DiskState
	// SpendSpace is called with the size of entries before the log gets them. It is nil if GetDiskState is.
	SpendSpace func(size int64)
	// HasSpace reports whether entries of size bytes fit on the disk at all. isBacklog means that the first is already
	// committed, and isOptional that the group also has a quorum without this node. It is nil if GetDiskState is.
	HasSpace func(size int64, isBacklog, isOptional bool) bool
	// FreesSpace reports whether the snapshot that has header is smaller than the local replica.
	FreesSpace func(header []byte) bool
	// AdmitSnapshot, if not nil, returns an error unless the disk has space for sink, a result of ReceiveSnapshot. isRequired
	// means that the group has no quorum without this node.
	AdmitSnapshot func(sink SnapshotSink, isRequired bool) error
	// CheckReplacement, if not nil, returns an error while another group may need data that sink, a result of ReceiveSnapshot, would delete.
	// It runs off the event loops, after the splits in the replica's log are resolved.
	CheckReplacement func(sink SnapshotSink) error
	// RequestRemoval, if not nil, receives each initialized replica that a committed membership excludes, possibly many times. The
	// replica keeps its log and its data until Group.CompleteRemoval. It must not block.
	RequestRemoval func(StateMachine)
	// DecodeSplit returns nil unless command creates groups. It is nil if no command does, and must not block.
	DecodeSplit func(command []byte) Split
	// UpdateFences, if not nil, reads or replaces this node's FenceRecord, which must be stored on other nodes. Without
	// it, a restarted node requires an answer from every peer in its memberships.
	UpdateFences func(context.Context, *pb.UpdateFencesRequest) (*pb.UpdateFencesResponse, error)
	// StopRecord is the result of GetStopRecord on the node's previous host, or nil. It requires UpdateFences.
	StopRecord *pb.StopRecord
	// MayExtendFenceRecord reports whether a FenceRecord may have a WriterNonce and LostRequiredNodeIds. Nil means false.
	MayExtendFenceRecord func() bool
	// MayRelocateEntries reports whether the log may contain relocation records. Nil means false.
	MayRelocateEntries func() bool
	// RelocatesAllLogs keeps relocating the oldest entries of every group. It is off because it only adds writes. The simulation sets
	// it, since its logs are too small to need a relocation. See journal/simulation.md.
	RelocatesAllLogs bool
	// DiscardsConflicts is for an application that acknowledges no entry that a leader could lack. A replica whose
	// committed entries conflict with the leader's then installs a snapshot, instead of failing with ErrLogConflict.
	DiscardsConflicts bool
	// RecordDiscard, if not nil, durably records a Discard, which takes effect only if that succeeds. It may run on an event loop.
	RecordDiscard func(Discard) error
	// Resumption, if not nil, lets a node keep its id after ErrRolledBack. Every later start needs it too.
	Resumption *pb.ResumptionRecord
	// IsPeerDispensable, if not nil, reports whether other evidence replaces the answer of nodeID after a restart. It is
	// used only without UpdateFences, and must not block.
	IsPeerDispensable func(nodeID kv.NodeID) bool
	// GetNewerMembership, if not nil, returns the newest committed membership of groupID that other nodes have reported, or nil. Start
	// compares the log with those members instead of the ones that the disk lists. It is nil if UpdateFences is not.
	GetNewerMembership func(groupID uint64) *pb.Membership
	// IsDiskConfirmed, if not nil, reports whether records outside the group prove that the log has every entry that the
	// application has acknowledged with it. The log ends of the node are then not provisional. It must not block.
	IsDiskConfirmed func() bool
	// IsBusy, if not nil, reports whether requests wait for this node's resources. Snapshots from and to it then yield.
	IsBusy func() bool
	// PrefersLazyFollowers makes leaders defer appends as under high load, so that fault tests with few clients cover that.
	PrefersLazyFollowers bool
	// IsFlushPremature, if not nil, reports that Application.Flush would cost less for each byte after more writes. A
	// checkpoint then waits for them, up to half of MaxLogSize. It must not block.
	IsFlushPremature func() bool
	LoopCount        int
	LogSegmentSize   int64 // 0 selects the default.
	MaxLogSize       int64 // Size above which the log is checkpointed and truncated. 0 selects the default.
	LogCacheSize     int64 // 0 selects the default.
	MaxQueueSize     int64 // Bounds the received messages and the unsynced entries together. 0 selects the default.
	Logger           *slog.Logger
	Metrics          prometheus.Registerer
	// GetMinVoterCount, if not nil, returns the voter count below which ChangeReplicas reduces no group. It must not block.
	GetMinVoterCount func() int
	// OnFailure is called once when the node must stop: a disk or state machine error, or ErrStaleDisk.
	OnFailure func(error)
}

// Host runs the groups of one node. It is safe for concurrent use.
type Host struct {
	config         Config
	logger         *slog.Logger
	log            *wal.Log
	metrics        *metrics
	loops          []*loop
	confirmer      *confirmer
	snapshots      *snapshotTransfers
	openedPosition wal.Position // The position that recovery found.

	inflightEntryCount atomic.Int64 // The sum of len(leaderState.inflight).

	ctx            context.Context // Ends when the host closes or fails.
	cancel         context.CancelCauseFunc
	goroutineMutex sync.Mutex // Orders goroutines.Go before goroutines.Wait.
	goroutines     sync.WaitGroup
	failOnce       sync.Once
	failure        atomic.Pointer[error] // The argument of OnFailure. It is set before ctx ends.
	closeLog       func() error

	isStarted, isRecovered, isResigning, isDiskSlow, isStalled atomic.Bool
	isDisconnected, prefersConnectedLeader                     atomic.Bool // See checkService.
	hasCaughtUp, isCheckpointRequested                         atomic.Bool

	latency          localLatency
	peerCheck        peerCheck
	fencer           *fencer      // Nil without Config.UpdateFences.
	syncDelayTicks   atomic.Int32 // The longest recent sync.
	exhaustedTicks   atomic.Int64 // For which the disk has been exhausted.
	stuckLeaderTicks atomic.Int32 // See stuckLeaderHoldTicks.
	addedGroupCount  atomic.Uint64
	appliedSize      atomic.Int64 // Bytes applied since the last checkpoint.

	groupMutex         sync.RWMutex
	groups             map[uint64]*Group
	tombstones         map[uint64]kv.ReplicaID
	startupCheckpoints map[uint64]Checkpoint // Of the groups that were added before Start.
	// startupMemberships holds the last committed membership of those groups. It is constant once the peer check has begun.
	startupMemberships map[uint64]*pb.Membership

	peerMutex sync.RWMutex
	peers     map[kv.NodeID]*peer
}

// OpenHost recovers the log; a corrupt one that cannot be salvaged yields ErrLogLost. The host takes no part in Raft until
// Start.
func OpenHost(config Config) (*Host, error) {
	if config.NodeID == 0 || len(config.Address) > math.MaxUint8 {
		return nil, fmt.Errorf("node_id=%d address=%q: expected a positive id and an address of at most %d bytes",
			config.NodeID, config.Address, math.MaxUint8)
	}
	config.MaxQueueSize = cmp.Or(config.MaxQueueSize, defaultMaxQueueSize)
	config.MaxLogSize = cmp.Or(config.MaxLogSize, defaultMaxLogSize)
	h := &Host{
		config:             config,
		logger:             cmp.Or(config.Logger, slog.New(slog.DiscardHandler)),
		groups:             map[uint64]*Group{},
		tombstones:         map[uint64]kv.ReplicaID{},
		startupCheckpoints: map[uint64]Checkpoint{},
		startupMemberships: map[uint64]*pb.Membership{},
		peers:              map[kv.NodeID]*peer{},
		confirmer:          newConfirmer(),
		snapshots:          newSnapshotTransfers(),
	}
	h.fencer = newFencer(h)
	h.peerCheck.state.Store(&checkState{peers: map[kv.NodeID]peerResult{}})
	h.peerCheck.slowQuerySlot = make(chan struct{}, 1)
	h.ctx, h.cancel = context.WithCancelCause(context.Background())
	logConfig := wal.Config{
		FS: config.FS, Directory: config.Directory, ClusterID: config.ClusterID, Logger: h.logger,
		SegmentSize: config.LogSegmentSize, CacheSize: config.LogCacheSize, OnFailure: h.stopWithError,
	}
	if config.MaxLogSize > maxSmallLogSize {
		logConfig.ReusedSize = config.MaxLogSize / 2 // A truncation releases about that much at once.
	}
	logConfig.OnSync = func(latency time.Duration) { config.Pool.Events.RecordDiskDelay(event.CauseLogSync, latency) }
	log, err := wal.Open(logConfig)
	if errors.Is(err, wal.ErrCorrupt) {
		h.logger.Error("salvaging the readable frames of the log", "cause", err)
		if log, err = wal.Salvage(logConfig); errors.Is(err, wal.ErrCorrupt) {
			err = fmt.Errorf("%w: %v", ErrLogLost, err)
		}
	}
	if err != nil {
		h.cancel(err)
		return nil, err
	}
	h.log, h.closeLog = log, sync.OnceValue(log.Close)
	h.openedPosition = h.getLogPosition()
	h.metrics = newMetrics(config.Metrics)
	for range max(config.LoopCount, 1) {
		h.loops = append(h.loops, newLoop(h))
	}
	h.applyFinalLogs()
	h.recoverGroups()
	h.config.Server.ObservePartialMessages(methodMessages, h.recordPartialFrame)
	h.handleFrames(methodMessages, h.receiveMessages)
	h.handleFrames(methodConfirmRequest, h.answerConfirmation)
	h.handleFrames(methodConfirmReply, h.receiveConfirmation)
	h.handleFrames(methodHeartbeat, h.receiveHeartbeat)
	transport.Handle(config.Server, methodGetPosition,
		transport.Handler[pb.RaftPositionRequest, pb.RaftPositionResponse]{Serve: h.servePosition})
	transport.Handle(config.Server, methodSnapshot,
		transport.Handler[pb.RaftSnapshotRequest, pb.RaftSnapshotResponse]{Serve: h.serveSnapshot})
	transport.HandleFunc(config.Server, methodUpdateFences, h.relayFenceUpdate)
	return h, nil
}

// Start compares the disk with the recorded positions and with what the peers remember. It returns ErrStaleDisk, or
// raises the incarnation and starts the groups. A replica that needs the answer of an absent peer stays suspended.
func (h *Host) Start(ctx context.Context, recorded ...*pb.LogPosition) error {
	err := h.verifyDisk(ctx, recorded)
	if err == nil && h.ctx.Err() == nil {
		err = h.startGroups()
	}
	// A peer may prove the disk stale at any step, and the caller needs that cause to recover.
	if failure := h.failure.Load(); failure != nil {
		return *failure
	}
	return cmp.Or(err, context.Cause(h.ctx))
}

func (h *Host) startGroups() error {
	if err := h.log.StartIncarnation(); err != nil {
		return err
	}
	h.hasCaughtUp.Store(h.openedPosition.Incarnation == 0)
	h.isStarted.Store(true)
	for _, l := range h.loops {
		if h.openedPosition.Incarnation != 0 {
			l.catchUpTicks.Store(catchUpHoldTicks)
		}
		if !h.startGoroutine(l.runTurns) {
			close(l.stopped)
		}
	}
	transport.Handle(h.config.Server, methodGetEntries, transport.Handler[frame, frame]{Serve: h.serveLearnerEntries})
	h.startGoroutine(h.awaitRecovery)
	h.startGoroutine(h.awaitCatchUp)
	if h.fencer != nil {
		h.startGoroutine(h.fencer.runUpdates)
	}
	h.startGoroutine(h.runMonitor)
	h.startGoroutine(h.runTruncation)
	h.startGoroutine(func() { h.confirmer.runTimer(h.ctx) })
	return nil
}

// Close stops the groups, fails pending callbacks and waits for the host's goroutines.
func (h *Host) Close() error {
	h.goroutineMutex.Lock()
	h.cancel(ErrClosed)
	h.goroutineMutex.Unlock()
	h.goroutines.Wait()
	return h.closeLog()
}

// startGoroutine runs run on a goroutine that Close waits for. It returns false if the host has stopped.
func (h *Host) startGoroutine(run func()) bool {
	h.goroutineMutex.Lock()
	defer h.goroutineMutex.Unlock()
	if h.ctx.Err() != nil {
		return false
	}
	h.goroutines.Go(run)
	return true
}

// StartGoroutine is startGoroutine for work that may begin while the host closes.
func (h *Host) StartGoroutine(run func()) bool { return h.startGoroutine(run) }

// stopWithError stops the host. OnFailure gets its own goroutine, so that it may call Close.
func (h *Host) stopWithError(err error) {
	h.failOnce.Do(func() {
		if h.ctx.Err() != nil {
			return
		}
		err = classifyFailure(err)
		h.failure.Store(&err)
		h.cancel(ErrClosed)
		h.logger.Error("raft host failed", "error", err)
		if h.config.OnFailure != nil {
			go h.config.OnFailure(err)
		}
	})
}

func classifyFailure(err error) error {
	if errors.Is(err, wal.ErrCorrupt) {
		return fmt.Errorf("%w: %w", ErrLogDamaged, err)
	}
	return err
}

func (h *Host) isRunning() bool { return h.isStarted.Load() && h.ctx.Err() == nil }

// pollUntil calls isDone every interval until it returns true or an error, ctx ends, or the host stops.
func (h *Host) pollUntil(ctx context.Context, interval time.Duration, isDone func() (bool, error)) error {
	for {
		if done, err := isDone(); done || err != nil {
			return err
		}
		select {
		case <-time.After(interval):
		case <-ctx.Done():
			return ctx.Err()
		case <-h.ctx.Done():
			return ErrClosed
		}
	}
}
