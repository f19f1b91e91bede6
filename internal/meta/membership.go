package meta

import (
	"context"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/meta/state"
	"github.com/perkv/perkv/internal/retry"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const membershipChangeTimeout = 10 * time.Second

func (l *leader) joinCluster(
	ctx context.Context,
	request *pb.NodeRegistration,
	response *pb.JoinClusterResponse,
) (err error) {
	if !request.Node.GetIsMeta() || request.Node.NodeId != 0 ||
		request.Node.Address == l.server.config.AdvertiseAddress {
		return kv.NewError(
			pb.Code_CODE_INVALID_ARGUMENT,
			"join request {%v}: expected a meta member without a node_id, "+
				"at another address than the leader",
			request.Node,
		)
	}
	// The registration would replace the member at that address, which would then join again and replace the caller.
	for _, answer := range l.server.probeMembers(ctx, []string{request.Node.Address}) {
		if holder := answer.GetMember(); holder != nil && holder.RegistrationToken != request.Node.RegistrationToken {
			return kv.NewError(pb.Code_CODE_INVALID_ARGUMENT,
				"another meta member is running at %s: give each member its own --advertise address", answer.address)
		}
	}
	response.Genesis = l.getState().Genesis
	response.NodeId, err = l.registerNode(ctx, request)
	return err
}

func (l *leader) removeNode(ctx context.Context, request *pb.RemoveNodeRequest, _ *pb.Empty) error {
	current := l.getState()
	if record := current.GetNode(request.NodeId); record != nil && record.Phase == pb.NodePhase_NODE_PHASE_ACTIVE {
		check := l.checkStoreRemoval
		if record.IsMeta {
			check = l.checkMemberRemoval
		}
		if err := check(ctx, current, record.NodeId); err != nil {
			return err
		}
	}
	return l.proposeCommand(ctx, &pb.MetaCommand{Command: &pb.MetaCommand_DrainNode{DrainNode: request.NodeId}})
}

func (l *leader) checkStoreRemoval(_ context.Context, current state.State, nodeID kv.NodeID) error {
	usableCount := uint32(0)
	for _, store := range l.listStores(current) {
		if store.NodeID != nodeID && store.IsUp && !store.IsLeaving && !store.statistics.GetIsDiskFull() {
			usableCount++
		}
	}
	return current.CheckRemainingStores(nodeID, usableCount)
}

// checkMemberRemoval returns an error unless a majority of the voters that would remain answers.
func (l *leader) checkMemberRemoval(ctx context.Context, current state.State, nodeID kv.NodeID) error {
	liveMembers := l.listLiveMembers(ctx, current)
	voterCount, upCount := 0, 0
	for record := range current.ListMembers() {
		if record.NodeId != nodeID && record.Phase == pb.NodePhase_NODE_PHASE_ACTIVE &&
			isVoter(current.Membership, record.NodeId) {
			voterCount++
			if liveMembers[record.NodeId] != nil {
				upCount++
			}
		}
	}
	if upCount <= voterCount/2 {
		return kv.NewError(
			pb.Code_CODE_INVALID_ARGUMENT,
			"removing node_id=%d would leave %d running of %d meta members, "+
				"which is no majority: start or add a member first, or remove one that is down",
			nodeID,
			upCount,
			voterCount,
		)
	}
	return nil
}

// listLiveMembers returns the members that answer a probe, as they describe themselves.
func (l *leader) listLiveMembers(ctx context.Context, current state.State) map[kv.NodeID]*pb.NodeRecord {
	var addresses []string
	for record := range current.ListMembers() {
		if !state.IsRetired(record) {
			addresses = append(addresses, record.Address)
		}
	}
	liveMembers := map[kv.NodeID]*pb.NodeRecord{l.nodeID: l.server.newRecord()}
	for _, answer := range l.server.probeMembers(ctx, addresses) {
		if answer.GetGenesis() != nil {
			liveMembers[answer.Member.GetNodeId()] = answer.Member
		}
	}
	return liveMembers
}

// runMembership makes the voters of the meta group equal to its active members.
func (l *leader) runMembership(ctx context.Context) {
	for retry.Sleep(ctx, probeInterval) == nil {
		if err := l.reconcileMembership(ctx); err != nil && ctx.Err() == nil {
			l.server.logger.Info("meta membership change is incomplete", "error", err)
			_ = retry.Sleep(ctx, watchInterval)
		}
	}
}

func (l *leader) reconcileMembership(ctx context.Context) error {
	current := l.getState()
	var joiningIDs []kv.NodeID
	var replacedID kv.NodeID
	for record := range current.ListMembers() {
		hasReplica := kv.FindReplica(current.Membership, record.NodeId) != 0
		switch {
		case record.Phase == pb.NodePhase_NODE_PHASE_DRAINING && hasReplica:
			return l.changeMembers(ctx, 0, record.NodeId)
		case record.Phase == pb.NodePhase_NODE_PHASE_DRAINING:
			return l.finishRemoval(ctx, record.NodeId)
		case record.Phase == pb.NodePhase_NODE_PHASE_REPLACED && hasReplica:
			replacedID = record.NodeId
		case record.Phase == pb.NodePhase_NODE_PHASE_ACTIVE && !isVoter(current.Membership, record.NodeId):
			joiningIDs = append(joiningIDs, record.NodeId)
		}
	}
	if len(joiningIDs) == 0 && replacedID != 0 {
		return l.changeMembers(ctx, 0, replacedID)
	}
	if len(joiningIDs) > 0 {
		liveMembers := l.listLiveMembers(ctx, current)
		for _, nodeID := range joiningIDs {
			if liveMembers[nodeID] != nil {
				return l.changeMembers(ctx, nodeID, replacedID)
			}
		}
	}
	return nil
}

func (l *leader) changeMembers(ctx context.Context, addNodeID, removeNodeID kv.NodeID) error {
	l.server.logger.Info("changing the meta membership", "add_node_id", addNodeID, "remove_node_id", removeNodeID)
	ctx, cancel := context.WithTimeout(ctx, membershipChangeTimeout)
	defer cancel()
	return l.group.ChangeReplicas(ctx, addNodeID, removeNodeID)
}

func (l *leader) finishRemoval(ctx context.Context, nodeID kv.NodeID) error {
	l.server.logger.Info("removing a node that has no replicas", "node_id", nodeID)
	return l.proposeCommand(ctx, &pb.MetaCommand{Command: &pb.MetaCommand_FinishNodeRemoval{FinishNodeRemoval: nodeID}})
}
