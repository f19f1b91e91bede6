package meta

import (
	"context"
	"fmt"
	"slices"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// canSkipVoter reports whether the member may vote with no answer from nodeID or the witnesses.
func (m *member) canSkipVoter(nodeID kv.NodeID) bool {
	_, isLost := m.diskCheck.lostNodeIDs.Load(nodeID)
	return isLost
}

// declareMemberLost needs no leader. The declaration lasts for this process.
func (s *Server) declareMemberLost(_ context.Context, request *pb.DeclareNodeLostRequest, _ *pb.Empty) error {
	m := s.member.Load()
	if m == nil {
		return kv.NewError(pb.Code_CODE_UNAVAILABLE, "meta member %s: %v", s.config.AdvertiseAddress, s.CheckHealth())
	}
	if !slices.Contains(m.listAwaitedMembers(), request.NodeId) {
		return kv.NewError(pb.Code_CODE_INVALID_ARGUMENT, "meta member %s does not wait for node_id=%d",
			s.config.AdvertiseAddress, request.NodeId)
	}
	if err := m.recordLostMember(request.NodeId); err != nil {
		return err
	}
	s.logger.Warn("continuing without a meta member that was declared lost", "peer_id", request.NodeId)
	m.diskCheck.lostNodeIDs.Store(request.NodeId, true)
	return nil
}

// listAwaitedMembers returns the voters whose answers or entries the member still needs after its restart.
func (m *member) listAwaitedMembers() []kv.NodeID {
	if m.isStarted.Load() {
		return m.host.ListPendingPeers()
	}
	if nodeIDs := m.diskCheck.awaitedNodeIDs.Load(); nodeIDs != nil {
		return *nodeIDs
	}
	return nil
}

// describeWait returns "" unless the member has no leader and waits for an absent node.
func (m *member) describeWait() string {
	if !m.isStarted.Load() && len(m.getNewestState().Membership.GetVoters()) == 1 && !m.hasStoreAnswer() {
		return fmt.Sprintf("the restarted meta member %d has no peer, and checks its disk with the stores: start the stores", m.nodeID)
	}
	// A running member needs no remedy. If it waits too, explainMissingLeader passes on its wait.
	nodeIDs := slices.DeleteFunc(slices.Clone(m.listAwaitedMembers()), func(nodeID kv.NodeID) bool {
		running := m.diskCheck.runningPeers.Load()
		return running != nil && hasAnswerFrom(*running, nodeID)
	})
	if len(nodeIDs) == 0 || m.leaderNodeID.Load() != 0 {
		return ""
	}
	if cause := describeIncompatibleMember(m.server.pool, m.getNewestState().GetNode(nodeIDs[0])); cause != "" {
		return fmt.Sprintf("the restarted meta member %d waits, because %s", m.nodeID, cause)
	}
	remedy := "start that member"
	if storeIDs := m.listUnansweredWitnesses(); len(storeIDs) > 0 {
		remedy += fmt.Sprintf(" or the stores %v", storeIDs)
	}
	return fmt.Sprintf("the restarted meta member %d waits for member %d at %s, which may hold the only copy of its last "+
		"writes: %s; if the member's disk is lost for good, run `perkv node declare-lost %[2]d`",
		m.nodeID, nodeIDs[0], m.getNewestState().GetNode(nodeIDs[0]).GetAddress(), remedy)
}

// explainMissingLeader returns a suffix for an error message: the wait of this member or of a peer, or "".
func (m *member) explainMissingLeader() string {
	wait := m.describeWait()
	if peerWait := m.diskCheck.peerWait.Load(); wait == "" && peerWait != nil && m.leaderNodeID.Load() == 0 {
		wait = *peerWait
	}
	if wait == "" {
		return ""
	}
	return ": " + wait
}

// describeIncompatibleMember returns "" unless a process runs at the address of record, and fails the handshake. Its disk is
// presumably valid, so the advice must not discard it.
func describeIncompatibleMember(pool *transport.Pool, record *pb.NodeRecord) string {
	err := pool.GetPeer(record.GetAddress(), transport.LaneRequest).GetHandshakeError()
	if err == nil {
		return ""
	}
	return fmt.Sprintf("meta member %d runs with an incompatible binary or TLS configuration (%v): restart it with the same release "+
		"and certificate authority as the other members, and keep its data directory", record.NodeId, err)
}
