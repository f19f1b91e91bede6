package multiraft

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// stalledWriteDelay far exceeds the time that a busy disk needs for one chunk, or to sync the tables of a snapshot.
const stalledWriteDelay = 10 * time.Second

var errSnapshotObsolete = errors.New("snapshot is obsolete")

// incomingSnapshot is a transfer in progress. Its own goroutine uses the sink.
type incomingSnapshot struct {
	host       *Host
	start      *pb.RaftSnapshotStart
	checkpoint Checkpoint
	ctx        context.Context // Ends with the transfer.
	cancel     context.CancelCauseFunc
	requests   chan *pb.RaftSnapshotRequest
	results    chan bool // Whether the transfer is complete, for each request that succeeds.
	group      *Group

	hasUncommittedEntries bool // Of group, when the transfer was admitted.

	writeStartTime atomic.Pointer[time.Time] // Of the running write to the sink, or nil.
}

func (h *Host) serveSnapshot(_ context.Context, request *pb.RaftSnapshotRequest, reply *pb.RaftSnapshotResponse) error {
	s, err := h.findIncomingSnapshot(request)
	if err != nil {
		return err
	}
	select {
	case s.requests <- request:
		var isOpen bool
		if reply.IsComplete, isOpen = <-s.results; isOpen {
			reply.IsBusy = !reply.IsComplete && h.isBusy()
			return nil
		}
	case <-s.ctx.Done():
	}
	return kv.NewError(pb.Code_CODE_UNAVAILABLE, "snapshot of group_id=%d: %v", s.start.GroupId, context.Cause(s.ctx))
}

// findIncomingSnapshot returns the transfer that request continues, or admits the one that it starts.
func (h *Host) findIncomingSnapshot(request *pb.RaftSnapshotRequest) (*incomingSnapshot, error) {
	t, start := h.snapshots, request.Start
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if s := t.incoming[request.TransferId]; s != nil {
		return s, nil
	}
	if start == nil {
		return nil, kv.NewError(pb.Code_CODE_NOT_FOUND, "snapshot transfer_id=%x is unknown", request.TransferId)
	}
	if err := h.validateSnapshotStart(start); err != nil {
		return nil, err
	}
	isBusy := len(t.incoming) >= maxReceivedSnapshotCount || !h.isRunning() || h.queryUnansweredLeader(kv.GetNodeID(start.FromReplicaId))
	for _, other := range t.incoming {
		if other.start.GroupId == start.GroupId {
			isBusy = true
			if !start.IsOffer && start.LeaderTerm >= other.start.LeaderTerm {
				other.cancel(errSnapshotObsolete) // Its sender has given up or has been deposed.
			}
		}
	}
	if isBusy {
		return nil, kv.NewError(pb.Code_CODE_OVERLOADED, "node_id=%d cannot admit a snapshot now", h.config.NodeID)
	}
	s := &incomingSnapshot{
		host: h, start: start, checkpoint: Checkpoint{start.AppliedIndex, start.AppliedTerm, start.Membership},
		requests: make(chan *pb.RaftSnapshotRequest), results: make(chan bool),
	}
	s.ctx, s.cancel = context.WithCancelCause(h.ctx)
	transferID := request.TransferId
	if h.startGoroutine(func() {
		err := s.receiveTransfer()
		t.mutex.Lock()
		delete(t.incoming, transferID)
		t.mutex.Unlock()
		if err == nil {
			s.results <- true
		}
		s.cancel(err)
		close(s.results)
	}) {
		t.incoming[transferID] = s
	}
	return s, nil
}

func (h *Host) validateSnapshotStart(start *pb.RaftSnapshotStart) error {
	if err := validateMembership(start.Membership); err != nil {
		return err
	}
	if start.ToReplicaId == 0 || start.ToReplicaId != kv.FindReplica(start.Membership, h.config.NodeID) ||
		start.FromReplicaId == start.ToReplicaId ||
		!slices.Contains(kv.ListReplicas(start.Membership), start.FromReplicaId) ||
		start.AppliedIndex == 0 || start.AppliedTerm == 0 || start.AppliedTerm > start.LeaderTerm ||
		max(start.AppliedIndex, start.LeaderTerm) >= math.MaxInt64 {
		return kv.NewError(pb.Code_CODE_INVALID_ARGUMENT, "snapshot={%v} is not valid for node_id=%d",
			start, h.config.NodeID)
	}
	return nil
}

// receiveTransfer returns nil once the synced log covers the checkpoint.
func (s *incomingSnapshot) receiveTransfer() error {
	request, err := s.readRequest(0)
	if err != nil {
		return err
	}
	if freesSpace := s.host.config.FreesSpace; s.start.IsOptional && freesSpace != nil && !freesSpace(request.Data) {
		return errors.New("the disk is full, and the snapshot would free no space")
	}
	isNeeded := false
	if err := s.runAndSync(func() (err error) { isNeeded, err = s.admitTransfer(); return err }); err != nil || !isNeeded {
		return err
	}
	sink, err := s.host.config.Application.ReceiveSnapshot(s.start.GroupId, s.checkpoint, request.Data)
	if err != nil {
		return err
	}
	defer sink.Close()
	if admitSnapshot := s.host.config.AdmitSnapshot; admitSnapshot != nil {
		if err := admitSnapshot(sink, s.start.IsRequired); err != nil {
			return err
		}
	}
	// installSnapshot repeats the check. This one avoids a transfer that it would refuse.
	if s.hasUncommittedEntries {
		if err := s.runAndSync(func() (err error) { isNeeded, err = s.checkInstall(sink); return err }); !isNeeded {
			return err
		}
	}
	if checkReplacement := s.host.config.CheckReplacement; checkReplacement != nil {
		if err := checkReplacement(sink); err != nil {
			return err
		}
	}
	var chunks chunkAssembler
	for sequence := uint64(1); ; {
		s.results <- false
		if request, err = s.readRequest(sequence); err != nil {
			return err
		}
		if request.Sequence < sequence {
			continue
		}
		sequence++
		if request.IsLast {
			break
		}
		if err := s.timeWrite(func() error { return chunks.addStep(request, sink) }); err != nil {
			return err
		}
	}
	if err := s.timeWrite(sink.Finish); err != nil {
		return err
	}
	return s.runAndSync(func() error { return s.installSnapshot(sink) })
}

// timeWrite runs write so that HasStalledSnapshot sees its duration.
func (s *incomingSnapshot) timeWrite(write func() error) error {
	s.writeStartTime.Store(new(time.Now()))
	defer s.writeStartTime.Store(nil)
	return write()
}

// HasStalledSnapshot reports whether a write of an incoming snapshot has been blocked for stalledWriteDelay. It has no effect
// on elections: a node with other writes detects a hung disk sooner.
func (h *Host) HasStalledSnapshot() bool {
	h.snapshots.mutex.Lock()
	defer h.snapshots.mutex.Unlock()
	for _, s := range h.snapshots.incoming {
		if startTime := s.writeStartTime.Load(); startTime != nil && time.Since(*startTime) >= stalledWriteDelay {
			return true
		}
	}
	return false
}

// chunkAssembler joins the steps of each chunk.
type chunkAssembler struct{ prefix []byte }

// addStep writes the chunk to sink if request completes it.
func (a *chunkAssembler) addStep(request *pb.RaftSnapshotRequest, sink SnapshotSink) error {
	chunk := request.Data
	if size := len(a.prefix) + len(chunk); size > transport.MaxMessageSize {
		return fmt.Errorf("chunk has size=%d: expected at most %d", size, transport.MaxMessageSize)
	}
	if request.IsPartial || len(a.prefix) > 0 {
		a.prefix = append(a.prefix, chunk...)
		chunk = a.prefix
	}
	if request.IsPartial {
		return nil
	}
	a.prefix = nil
	return sink.WriteChunk(chunk)
}

// readRequest returns the step with the given sequence, or a duplicate of an earlier one.
func (s *incomingSnapshot) readRequest(sequence uint64) (*pb.RaftSnapshotRequest, error) {
	select {
	case request := <-s.requests:
		if checksum := xxhash.Sum64(request.Data); request.Sequence > sequence || request.Checksum != checksum {
			return nil, fmt.Errorf("chunk has sequence=%d checksum=%x: expected sequence=%d checksum=%x",
				request.Sequence, checksum, sequence, request.Checksum)
		}
		return request, s.host.snapshots.receiveLimiter.WaitN(s.ctx, len(request.Data))
	case <-time.After(snapshotIdleTimeout):
		return nil, fmt.Errorf("no chunk arrived for %v", snapshotIdleTimeout)
	case <-s.ctx.Done():
		return nil, context.Cause(s.ctx)
	}
}

// runAndSync runs task on the group's loop and waits until its writes are durable. task is not running on return.
func (s *incomingSnapshot) runAndSync(task func() error) error {
	l, done := s.host.getLoop(s.start.GroupId), make(chan error, 1)
	l.postTask(func() {
		err := task()
		l.runAfterSync(func() { done <- err })
	})
	select {
	case err := <-done:
		return err
	case <-l.stopped:
		return ErrClosed
	}
}

// admitTransfer makes the replica follow the sender, and reports whether it needs the data. The sync that follows makes the
// replica id and a term of at least the checkpoint's durable before the checkpoint is.
func (s *incomingSnapshot) admitTransfer() (bool, error) {
	start := s.start
	g := s.host.getLoop(start.GroupId).findReplica(start.GroupId, start.ToReplicaId, !start.IsOffer)
	if g == nil {
		return false, ErrReplicaRemoved
	}
	if s.group = g; start.IsOffer {
		return s.checkNeed()
	}
	g.handleMessage(&message{
		kind: raftpb.MsgHeartbeat, from: start.FromReplicaId, to: g.replicaID, term: start.LeaderTerm,
		incarnation: s.host.getPeer(kv.GetNodeID(start.FromReplicaId)).incarnation.Load(),
	})
	isNeeded, err := s.checkNeed()
	s.hasUncommittedEntries = g.commit < g.lastIndex
	return isNeeded, err
}

// checkNeed returns false if the replica can reach the checkpoint from its own log.
func (s *incomingSnapshot) checkNeed() (bool, error) {
	g := s.group
	if g.isRemoved {
		return false, ErrReplicaRemoved
	}
	g.handleReady()
	if s.start.IsOffer {
		return s.checkOffer()
	}
	if g.term != s.start.LeaderTerm || g.isLeader() {
		return false, errSnapshotObsolete
	}
	g.compareCommittedEntry(s.start.FromReplicaId, s.checkpoint.Index, s.checkpoint.Term)
	firstIndex, _ := g.log.FirstIndex()
	switch {
	case g.hasDiverged && !g.mayRevertTo(s.checkpoint):
		return false, ErrLogConflict
	case g.hasUnappliedCommits():
		// One of them may create a group, whose data the snapshot lacks.
		return false, fmt.Errorf("replica has applied_index=%d and must first reach commit=%d", g.appliedIndex, g.commit)
	case g.hasDiverged:
	case g.stateMachine != nil:
		return s.checkpoint.Index > g.commit && !g.containsEntry(s.checkpoint.Index, s.checkpoint.Term), nil
	case firstIndex > s.checkpoint.Index+1:
		return false, errSnapshotObsolete
	}
	return true, nil
}

// checkInstall is checkNeed, with an error if sink would delete data that the new groups of a split may need.
func (s *incomingSnapshot) checkInstall(sink SnapshotSink) (bool, error) {
	isNeeded, err := s.checkNeed()
	if isNeeded {
		err = s.group.checkSplitsResolved(sink)
	}
	return isNeeded && err == nil, err
}

func (s *incomingSnapshot) installSnapshot(sink SnapshotSink) error {
	g := s.group
	if isNeeded, err := s.checkInstall(sink); !isNeeded {
		return err
	}
	if g.stateMachine == nil && !s.host.claimForSnapshot(g) {
		return errSnapshotObsolete
	}
	g.loop.isInstalling.Store(true)
	stateMachine, err := sink.Install(g)
	if g.loop.isInstalling.Store(false); !g.checkError(err) {
		return err
	}
	g.attachStateMachine(s.checkpoint, stateMachine)
	s.host.metrics.snapshotCount.WithLabelValues("installed").Inc()
	s.host.logger.Info("installed snapshot", "group_id", g.id, "index", s.checkpoint.Index)
	return nil
}
