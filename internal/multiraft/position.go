package multiraft

import (
	"context"
	"fmt"
	"sync"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sync/errgroup"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/wal"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const (
	absentPeerTimeout     = 10 * time.Second
	positionQueryInterval = 20 * time.Millisecond
)

func convertPosition(nodeID kv.NodeID, position wal.Position) *pb.LogPosition {
	return &pb.LogPosition{
		NodeId: nodeID, Incarnation: position.Incarnation, Nonce: position.Nonce, Sequence: position.Sequence,
	}
}

// GetPosition returns the synced position of the local log.
func (h *Host) GetPosition() *pb.LogPosition {
	return convertPosition(h.config.NodeID, h.log.GetPosition())
}

// CheckPosition returns ErrStaleDisk if recorded proves that this node's disk was rolled back.
func (h *Host) CheckPosition(recorded *pb.LogPosition) error {
	if recorded.GetNodeId() != h.config.NodeID {
		return nil
	}
	// Syncs of this incarnation do not make up for syncs that an earlier one lost.
	local := h.openedPosition
	if recorded.Incarnation > local.Incarnation {
		local = h.log.GetPosition()
	}
	if recorded.Incarnation > local.Incarnation || recorded.Sequence > local.Sequence ||
		recorded.Incarnation == local.Incarnation && recorded.Incarnation != 0 && recorded.Nonce != local.Nonce {
		return fmt.Errorf("%w: the log has incarnation=%d nonce=%x sequence=%d, but incarnation=%d nonce=%x sequence=%d "+
			"was recorded", ErrStaleDisk, local.Incarnation, local.Nonce, local.Sequence,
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

func (h *Host) servePosition(_ context.Context, request *pb.RaftPositionRequest, reply *pb.RaftPositionResponse) error {
	if request.ToNodeId != h.config.NodeID {
		return kv.NewError(pb.Code_CODE_UNAVAILABLE, "address serves node_id=%d: expected node_id=%d",
			h.config.NodeID, request.ToNodeId)
	}
	p := h.getPeer(request.FromNodeId)
	p.setAddress([]byte(request.FromAddress))
	reply.Position, reply.LogEnds = p.getPosition(), h.listLogEnds()
	return nil
}

// verifyDisk compares the log with recorded and with the peers' records. It also waits for a peer that refuses
// connections, because a firewall in front of a live peer does the same.
func (h *Host) verifyDisk(ctx context.Context, recorded []*pb.LogPosition) error {
	hasStartedBefore := h.openedPosition.Incarnation != 0
	for _, position := range recorded {
		if err := h.CheckPosition(position); err != nil {
			return err
		}
	}
	if !hasStartedBefore {
		return nil
	}
	nodeIDs, err := h.listStartupPeers()
	if err != nil {
		return classifyFailure(err)
	}
	queryContext, cancel := context.WithTimeout(ctx, absentPeerTimeout)
	defer cancel()
	queries, queryContext := errgroup.WithContext(queryContext)
	var mutex sync.Mutex
	var peerEnds []*pb.RaftLogEnd
	for nodeID := range nodeIDs {
		queries.Go(func() error {
			response := h.getPeer(nodeID).queryPosition(queryContext)
			mutex.Lock()
			defer mutex.Unlock()
			peerEnds = append(peerEnds, response.LogEnds...)
			return h.CheckPosition(response.Position)
		})
	}
	if err := queries.Wait(); err != nil {
		return err
	}
	h.voteFloors.Store(h.newVoteFloors(peerEnds))
	return ctx.Err()
}

// listStartupPeers returns the other nodes of each group's last committed membership. The loops are not running yet.
func (h *Host) listStartupPeers() (map[kv.NodeID]bool, error) {
	h.groupMutex.Lock()
	checkpoints := h.startupCheckpoints
	h.startupCheckpoints = map[uint64]Checkpoint{}
	h.groupMutex.Unlock()
	nodeIDs := map[kv.NodeID]bool{}
	for groupID, checkpoint := range checkpoints {
		membership, err := readCommittedMembership(h.log.GetGroup(groupID), checkpoint)
		if err != nil {
			return nil, err
		}
		for _, member := range kv.ListReplicas(membership) {
			nodeIDs[kv.GetNodeID(member)] = true
		}
	}
	delete(nodeIDs, h.config.NodeID)
	return nodeIDs, nil
}

func readCommittedMembership(log *wal.GroupLog, checkpoint Checkpoint) (*pb.Membership, error) {
	firstIndex, _ := log.FirstIndex()
	lastIndex, _ := log.LastIndex()
	_, _, commit := log.GetHardState()
	membership, endIndex := checkpoint.Membership, min(commit, lastIndex)+1
	for index := max(checkpoint.Index+1, firstIndex); index < endIndex; {
		entries, err := log.Entries(index, endIndex, maxApplySize)
		if err != nil {
			return nil, err
		}
		for _, entry := range entries {
			if entry.GetType() != raftpb.EntryConfChangeV2 {
				continue
			}
			if _, membership, err = decodeMembershipChange(entry.Data); err != nil {
				return nil, err
			}
		}
		index += uint64(len(entries))
	}
	return membership, nil
}

// queryPosition asks the peer for its record of this node and its log ends. The result is empty if ctx ends first.
func (p *peer) queryPosition(ctx context.Context) *pb.RaftPositionResponse {
	config := &p.host.config
	request := &pb.RaftPositionRequest{FromNodeId: config.NodeID, ToNodeId: p.nodeID, FromAddress: config.Address}
	var response pb.RaftPositionResponse
	err := p.host.pollUntil(ctx, positionQueryInterval, func() (bool, error) {
		route := p.getRoute()
		if route != nil && route.connection.Call(ctx, methodGetPosition, request, &response, time.Second) == nil {
			return true, nil
		}
		p.resolveAddress()
		return false, nil
	})
	if err != nil {
		p.host.logger.Warn("peer did not answer the log position query", "peer_id", p.nodeID, "error", err)
	}
	return &response
}
