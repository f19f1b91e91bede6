package multiraft

import (
	"context"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/syncutil"
	"github.com/perkv/perkv/internal/wal"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const (
	// absentPeerTimeout bounds only the wait in Start. Replicas that need an absent peer stay suspended after it.
	absentPeerTimeout     = 500 * time.Millisecond
	positionQueryInterval = 20 * time.Millisecond
)

func convertPosition(nodeID kv.NodeID, position wal.Position) *pb.LogPosition {
	return &pb.LogPosition{
		NodeId: nodeID, Incarnation: position.Incarnation, Nonce: position.Nonce, Sequence: position.Sequence,
	}
}

func convertToLogPosition(position *pb.LogPosition) wal.Position {
	return wal.Position{Incarnation: position.GetIncarnation(), Nonce: position.GetNonce(), Sequence: position.GetSequence()}
}

// GetPosition returns the synced position of the local log.
func (h *Host) GetPosition() *pb.LogPosition {
	return convertPosition(h.config.NodeID, h.getLogPosition())
}

// CheckPosition returns ErrRolledBack if recorded proves that this node's disk was rolled back.
func (h *Host) CheckPosition(recorded *pb.LogPosition) error {
	if recorded.GetNodeId() != h.config.NodeID {
		return nil
	}
	// Syncs of this incarnation do not make up for syncs that an earlier one lost.
	local := h.openedPosition
	if recorded.Incarnation > local.Incarnation {
		local = h.getLogPosition()
	}
	return ComparePositions(convertPosition(h.config.NodeID, local), recorded)
}

// ComparePositions returns ErrRolledBack if a log that ends at local has never reached recorded.
func ComparePositions(local, recorded *pb.LogPosition) error {
	if recorded.Incarnation > local.Incarnation || recorded.Sequence > local.Sequence ||
		recorded.Incarnation == local.Incarnation && recorded.Incarnation != 0 && recorded.Nonce != local.Nonce {
		return fmt.Errorf("%w: the log has incarnation=%d nonce=%x sequence=%d, but incarnation=%d nonce=%x sequence=%d "+
			"was recorded", ErrRolledBack, local.Incarnation, local.Nonce, local.Sequence,
			recorded.Incarnation, recorded.Nonce, recorded.Sequence)
	}
	return nil
}

// ListPeerPositions returns the highest position seen of each peer.
func (h *Host) ListPeerPositions() []*pb.LogPosition {
	var positions []*pb.LogPosition
	for _, p := range h.listPeers() {
		if position := p.getPosition(); position != nil {
			positions = append(positions, position)
		}
	}
	return positions
}

// getPosition returns nil if the peer has sent no frame.
func (p *peer) getPosition() *pb.LogPosition {
	p.positionMutex.Lock()
	defer p.positionMutex.Unlock()
	if p.position.Incarnation == 0 {
		return nil
	}
	return convertPosition(p.nodeID, p.position)
}

// recordPosition returns false if f is from an earlier incarnation, or from one that started on a rolled-back disk.
func (p *peer) recordPosition(f *frame) bool {
	p.positionMutex.Lock()
	defer p.positionMutex.Unlock()
	switch {
	case f.position.Incarnation == p.position.Incarnation && f.position.Nonce == p.position.Nonce:
		p.position.Sequence = max(p.position.Sequence, f.position.Sequence)
	case f.position.Incarnation > p.position.Incarnation && f.startSequence >= p.position.Sequence:
		p.position = f.position
		p.incarnation.Store(f.position.Incarnation)
	default:
		return false
	}
	return true
}

func (h *Host) servePosition(ctx context.Context, request *pb.RaftPositionRequest, reply *pb.RaftPositionResponse) error {
	if h.ctx.Err() != nil { // The server outlives a host that has found its disk old, and whose records may mislead.
		return kv.NewError(pb.Code_CODE_UNAVAILABLE, "node_id=%d has stopped: %v", h.config.NodeID, context.Cause(h.ctx))
	}
	if request.IsForRelay && request.ToNodeId != h.config.NodeID {
		return h.relayPosition(request, reply)
	}
	if request.ToNodeId != h.config.NodeID {
		return kv.NewError(pb.Code_CODE_UNAVAILABLE, "address serves node_id=%d: expected node_id=%d",
			h.config.NodeID, request.ToNodeId)
	}
	p := h.getPeer(request.FromNodeId)
	p.setAddress([]byte(request.FromAddress))
	if p.isQueriedSlowly() && h.peerCheck.state.Load().peers[p.nodeID].isAwaited() {
		syncutil.SendSignal(p.queryWakeup) // The peer runs, so the local query need not wait for its backoff.
	}
	if request.RequiredPosition != nil {
		return h.recordOwnPosition(ctx, request.RequiredPosition)
	}
	if len(request.PromisedTerms) > 0 {
		ends, err := h.promiseTerms(ctx, p, request)
		reply.LogEnds, reply.ReceiverPosition = ends, h.GetPosition()
		return err
	}
	reply.Position, reply.ReceiverPosition, reply.IsRecovering = p.getPosition(), h.GetPosition(), !h.isRecovered.Load()
	reply.IsAwaitingPeer = h.peerCheck.state.Load().hasAwaitedPeer() // If it is false, the ends below reflect every response.
	reply.LogEnds = h.listSharedLogEnds(p, reply.IsRecovering || len(request.GroupIds) > 0, request.MembershipVersions)
	if groupIDs := slices.Sorted(slices.Values(request.GroupIds)); len(groupIDs) > 0 {
		reply.LogEnds = slices.DeleteFunc(reply.LogEnds, func(end *pb.RaftLogEnd) bool {
			_, isRequested := slices.BinarySearch(groupIDs, end.GroupId)
			return !isRequested
		})
	}
	return nil
}

// verifyDisk compares the log with recorded, and starts the comparison with the peers.
func (h *Host) verifyDisk(ctx context.Context, recorded []*pb.LogPosition) error {
	for _, position := range recorded {
		if err := h.CheckPosition(position); err != nil {
			return err
		}
	}
	peers, startupGroups, err := h.listStartupPeers()
	if err != nil {
		return classifyFailure(err)
	}
	if h.fencer == nil {
		return h.startPeerCheck(ctx, peers, startupGroups)
	}
	// An old disk does not list the peers that the node got later.
	if peers, err = h.fencer.loadRecord(ctx); err != nil {
		return err
	}
	if err := h.startPeerCheck(ctx, peers, startupGroups); err != nil {
		return err
	}
	return h.fencer.saveRecord(ctx, true)
}

// listStartupPeers returns the other nodes of each group's last committed membership, and a summary of each
// membership. It returns none on a first start. The loops are not running yet.
func (h *Host) listStartupPeers() (map[kv.NodeID]peerResult, map[uint64]startupGroup, error) {
	h.groupMutex.Lock()
	checkpoints := h.startupCheckpoints
	h.startupCheckpoints = map[uint64]Checkpoint{}
	h.groupMutex.Unlock()
	peers, startupGroups := map[kv.NodeID]peerResult{}, map[uint64]startupGroup{}
	if h.openedPosition.Incarnation == 0 {
		return peers, startupGroups, nil
	}
	for groupID, checkpoint := range checkpoints {
		log, membership := h.log.GetGroup(groupID), checkpoint.Membership
		_, _, commit := log.GetHardState()
		if err := visitEntries(log, checkpoint.Index, commit, func(entry *raftpb.Entry) (err error) {
			if entry.GetType() == raftpb.EntryConfChangeV2 {
				_, membership, err = decodeMembershipChange(entry.Data)
			}
			return err
		}); err != nil {
			return nil, nil, err
		}
		newerVoters := h.findNewerVoters(groupID, membership)
		if newerVoters != nil {
			membership = newerVoters.membership
		}
		startupGroups[groupID] = startupGroup{getVersionNumber(membership), len(kv.ListReplicas(membership)), membership, newerVoters}
		h.startupMemberships[groupID] = membership
		for _, member := range kv.ListReplicas(membership) {
			peers[kv.GetNodeID(member)] = peerResult{isRequired: true}
		}
	}
	delete(peers, h.config.NodeID)
	return peers, startupGroups, nil
}

// findNewerVoters returns the voters of Config.GetNewerMembership if they are newer than logged and include the local replica, or nil.
func (h *Host) findNewerVoters(groupID uint64, logged *pb.Membership) *voterSet {
	if h.config.GetNewerMembership == nil {
		return nil
	}
	membership := h.config.GetNewerMembership(groupID)
	if getVersionNumber(membership) <= getVersionNumber(logged) {
		return nil
	}
	h.groupMutex.RLock()
	defer h.groupMutex.RUnlock()
	if voters := h.groups[groupID].newVoterSet(membership); voters.selfMask != 0 {
		return voters
	}
	return nil
}

// EntryApplier is the part of a StateMachine that ReplayLog needs.
type EntryApplier interface {
	ApplyCommands(index, term uint64, commands []Command) error
	ApplyMembership(index, term uint64, membership *pb.Membership) error
}

// ReplayLog passes the entries of groupID after appliedIndex that are known to be committed to applier. Call it before
// Start.
func (h *Host) ReplayLog(groupID, appliedIndex uint64, applier EntryApplier) error {
	log := h.log.GetGroup(groupID)
	_, _, commit := log.GetHardState()
	return classifyFailure(replayEntries(log, appliedIndex, commit, applier))
}

// replayEntries passes each entry of log whose index is in (appliedIndex, lastIndex] to applier.
func replayEntries(log *wal.GroupLog, appliedIndex, lastIndex uint64, applier EntryApplier) error {
	return visitEntries(log, appliedIndex, lastIndex, func(entry *raftpb.Entry) error {
		if entry.GetType() != raftpb.EntryConfChangeV2 {
			return applier.ApplyCommands(entry.GetIndex(), entry.GetTerm(), appendCommands(nil, entry.Data))
		}
		_, membership, err := decodeMembershipChange(entry.Data)
		if err != nil {
			return err
		}
		return applier.ApplyMembership(entry.GetIndex(), entry.GetTerm(), membership)
	})
}

// appendCommands appends the commands that the data of an entry encodes.
func appendCommands(commands []Command, data []byte) []Command {
	for d := (decoder{data: data}); len(d.data) > 0; {
		commands = append(commands, Command{Data: d.readBytes()})
	}
	return commands
}

// visitEntries calls visit for each entry of log whose index is in (appliedIndex, commit].
func visitEntries(log *wal.GroupLog, appliedIndex, commit uint64, visit func(*raftpb.Entry) error) error {
	firstIndex, _ := log.FirstIndex()
	lastIndex, _ := log.LastIndex()
	for index, endIndex := max(appliedIndex+1, firstIndex), min(commit, lastIndex)+1; index < endIndex; {
		entries, err := log.Entries(index, endIndex, maxApplySize)
		if err != nil {
			return err
		}
		for _, entry := range entries {
			if err := visit(entry); err != nil {
				return err
			}
		}
		index += uint64(len(entries))
	}
	return nil
}
