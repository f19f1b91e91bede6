package multiraft

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"golang.org/x/time/rate"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const (
	maxSentSnapshotCount     = 4
	maxReceivedSnapshotCount = 6
	snapshotBytesPerSecond   = 200 << 20 // For each direction.
	snapshotCallTimeout      = 3 * time.Second
	maxSnapshotCallCount     = 20 // For one step.
	snapshotIdleTimeout      = 10 * time.Second
	snapshotRetryTicks       = 3
	// A chunk can take longer than snapshotIdleTimeout to cross a slow link, so it travels in steps. Their size limit doubles
	// after a full step within targetStepDuration, and halves after a slower one.
	minStepSize, initialStepSize = 16 << 10, 64 << 10
	targetStepDuration           = time.Second
	// splitSnapshotDelayTicks lets a follower apply the split that creates a group before it gets a snapshot.
	splitSnapshotDelayTicks = 10
)

// snapshotTransfers bounds the snapshots that a node sends and receives.
type snapshotTransfers struct {
	sendLimiter, receiveLimiter *rate.Limiter

	mutex     sync.Mutex
	incoming  map[uint64]*incomingSnapshot // By transfer id.
	sentCount int                          // Outgoing transfers in progress.
	waiting   []*Group
}

func newSnapshotTransfers() *snapshotTransfers {
	return &snapshotTransfers{
		sendLimiter:    rate.NewLimiter(snapshotBytesPerSecond, transport.MaxMessageSize),
		receiveLimiter: rate.NewLimiter(snapshotBytesPerSecond, transport.MaxMessageSize),
		incoming:       map[uint64]*incomingSnapshot{},
	}
}

// startSnapshots starts a transfer to each follower that needs one, as far as slots are free. Ticks repeat the call.
func (g *Group) startSnapshots() {
	if !g.isLeader() {
		return
	}
	firstIndex, _ := g.log.FirstIndex()
	for _, f := range g.leader.followers {
		isSplitting := g.loop.tickCount < g.splitEndTick && slices.Contains(g.splitMembership.Voters, f.replicaID)
		if isSplitting || f.snapshotIndex != 0 || g.loop.tickCount < f.snapshotTick || !f.peer.isReachable() {
			continue
		}
		isPaused := f.match+1 < firstIndex && slices.Contains(g.listPausedFollowers(), f.replicaID)
		if (isPaused || f.isUninitialized || f.isDueSparedSnapshot()) && g.acquireSendSlot() {
			g.startSnapshot(f)
		}
	}
}

// acquireSendSlot queues the group if no slot is free.
func (g *Group) acquireSendSlot() bool {
	t := g.host.snapshots
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.sentCount < maxSentSnapshotCount {
		t.sentCount++
		return true
	}
	if !g.isWaitingForSlot {
		g.isWaitingForSlot, t.waiting = true, append(t.waiting, g)
	}
	return false
}

// releaseSendSlot wakes two groups, because one may no longer need a slot.
func (t *snapshotTransfers) releaseSendSlot() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.sentCount--
	count := min(len(t.waiting), 2)
	for _, g := range t.waiting[:count] {
		g.loop.postTask(func() {
			g.isWaitingForSlot = false
			g.startSnapshots()
		})
	}
	t.waiting = slices.Delete(t.waiting, 0, count)
}

// startSnapshot releases the caller's slot when the transfer ends.
func (g *Group) startSnapshot(f *follower) {
	h := g.host
	source, err := g.stateMachine.OpenSnapshot()
	if !g.checkError(err) {
		return
	}
	start := &pb.RaftSnapshotStart{
		GroupId: g.id, FromReplicaId: g.replicaID, ToReplicaId: f.replicaID, LeaderTerm: g.term,
		AppliedIndex: g.appliedIndex, AppliedTerm: g.appliedTerm, Membership: g.membership, IsOffer: !g.isLeader(),
		IsOptional: g.isLeader() && f.isSpared(), IsRequired: !g.isLeader() || !f.isOptional(),
	}
	ctx, cancel := context.WithCancel(h.ctx)
	f.snapshotIndex, f.stopSnapshot = g.appliedIndex, cancel
	if !h.startGoroutine(func() {
		err := h.sendSnapshot(ctx, f, start, source)
		cancel()
		source.Close()
		h.snapshots.releaseSendSlot()
		g.loop.postTask(func() {
			g.isOffering = g.isOffering && !start.IsOffer
			g.finishSnapshot(f, err)
		})
	}) {
		source.Close()
	}
}

func (f *follower) cancelSnapshot() {
	if f.stopSnapshot != nil {
		f.stopSnapshot()
	}
}

func (g *Group) finishSnapshot(f *follower, err error) {
	index := f.snapshotIndex
	f.snapshotIndex, f.snapshotTick, f.stopSnapshot = 0, g.loop.tickCount+snapshotRetryTicks, nil
	if err != nil {
		g.host.metrics.snapshotCount.WithLabelValues("failed").Inc()
		g.host.logger.Debug("snapshot failed", "group_id", g.id, "peer_id", f.peer.nodeID, "error", err)
		return
	}
	g.host.metrics.snapshotCount.WithLabelValues("sent").Inc()
	if g.findFollower(f.replicaID) == f {
		f.isUninitialized = false
		f.requestHeartbeat()
		g.handleMessage(&message{kind: raftpb.MsgAppResp, from: f.replicaID, to: g.replicaID, term: g.term, index: index})
		g.ensureRaft().ReportSnapshot(f.replicaID, raft.SnapshotFailure) // If the log has moved on, Raft probes again.
	}
}

func (h *Host) sendSnapshot(ctx context.Context, f *follower, start *pb.RaftSnapshotStart, source SnapshotSource) error {
	route := f.peer.getRoute()
	if route == nil {
		return fmt.Errorf("node_id=%d has no known address", f.peer.nodeID)
	}
	connection := h.config.Pool.GetPeer(route.address, transport.LaneBulk)
	request := &pb.RaftSnapshotRequest{TransferId: rand.Uint64(), Start: start, Data: source.GetHeader()}
	var unsentData []byte // Of the current chunk.
	for sentSize, stepSize := int64(0), initialStepSize; ; {
		if err := h.snapshots.sendLimiter.WaitN(ctx, len(request.Data)); err != nil {
			return err
		}
		request.Checksum = xxhash.Sum64(request.Data)
		startTime := time.Now()
		response, err := sendSnapshotStep(ctx, connection, request)
		if err != nil {
			return err
		}
		if time.Since(startTime) > targetStepDuration {
			stepSize = max(min(stepSize, len(request.Data))/2, minStepSize)
		} else if request.IsPartial {
			stepSize *= 2
		}
		h.metrics.snapshotSize.Add(float64(len(request.Data)))
		if response.IsComplete {
			return nil
		}
		if sentSize += int64(len(request.Data)); sentSize > f.copiedSize.Load() {
			f.copiedSize.Store(sentSize)
		}
		if err := h.yieldToRequests(ctx, len(request.Data), response.IsBusy); err != nil {
			return err
		}
		if len(unsentData) == 0 {
			if unsentData, err = source.ReadChunk(); err != nil && !errors.Is(err, io.EOF) {
				return err
			}
		}
		size := min(len(unsentData), stepSize)
		request = &pb.RaftSnapshotRequest{
			TransferId: request.TransferId, Sequence: request.Sequence + 1, Data: unsentData[:size],
			IsPartial: size < len(unsentData), IsLast: err != nil,
		}
		unsentData = unsentData[size:]
	}
}

// sendSnapshotStep repeats request after a timeout or a lost connection. The receiver ignores duplicates.
func sendSnapshotStep(
	ctx context.Context, connection *transport.Peer, request *pb.RaftSnapshotRequest,
) (*pb.RaftSnapshotResponse, error) {
	for callCount := 1; ; callCount++ {
		response := &pb.RaftSnapshotResponse{}
		err := connection.Call(ctx, methodSnapshot, request, response, snapshotCallTimeout)
		if !kv.HasCode(err, pb.Code_CODE_OUTCOME_UNKNOWN) || callCount == maxSnapshotCallCount {
			return response, err
		}
	}
}

// listPausedFollowers returns the followers for which Raft has requested a snapshot.
func (g *Group) listPausedFollowers() (replicaIDs []kv.ReplicaID) {
	g.ensureRaft().WithProgress(func(replicaID uint64, _ raft.ProgressType, progress tracker.Progress) {
		if progress.State == tracker.StateSnapshot {
			replicaIDs = append(replicaIDs, replicaID)
		}
	})
	return replicaIDs
}
