package meta

import (
	"context"
	"errors"
	"slices"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/meta/directory"
	"github.com/perkv/perkv/internal/meta/state"
	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/version"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

func (l *leader) updateFences(
	ctx context.Context, request *pb.UpdateFencesRequest, response *pb.UpdateFencesResponse,
) error {
	err := l.getState().CheckStoreID(request.NodeId)
	if err != nil || request.Record == nil {
		// A deposed leader may lack the store's registration or the latest records.
		if err := waitForCallback(ctx, l.ConfirmLeadership); err != nil {
			return err
		}
	} else {
		err = l.proposeCommand(ctx, &pb.MetaCommand{Command: &pb.MetaCommand_UpdateFences{UpdateFences: request}})
		response.IsApplied = err == nil
	}
	if err != nil && !errors.Is(err, state.ErrFenceVersion) {
		return err
	}
	current := l.getState()
	response.Record, response.Peers = current.GetFenceRecord(request.NodeId), current.ListStorePeers(request.NodeId)
	response.LostPeers, response.RemovedNodeIds = current.ListLostStorePeers(request.NodeId), current.ListRemovedStoreIDs()
	response.RecordedPosition, response.DownNodeIds = current.GetPosition(request.NodeId), current.ListDownStoreIDs()
	response.AreVotersRecorded = current.IsActive(version.RecordedVoters)
	return nil
}

// declareNodeLost also ends the node's maintenance, which would otherwise resume if the node returned.
func (l *leader) declareNodeLost(ctx context.Context, request *pb.DeclareNodeLostRequest, _ *pb.Empty) error {
	if err := l.waitForDownRecord(ctx, request.NodeId); err != nil {
		return err
	}
	err := l.proposeCommand(ctx, &pb.MetaCommand{Command: &pb.MetaCommand_DeclareNodeLost{DeclareNodeLost: request.NodeId}})
	current := l.getState()
	maintenance := current.GetMaintenance(request.NodeId)
	if err != nil || maintenance.GetExpiryUptimeMs() <= current.UptimeMs {
		return err
	}
	ended := &pb.MaintenanceRecord{NodeId: request.NodeId, RequestTs: maintenance.RequestTs}
	return l.proposeAdministration(ctx, current, &pb.AdministrationChange{Maintenance: ended})
}

// waitForDownRecord returns once the state lists the store nodeID as down, or the leader has had a recent heartbeat of it. A status lists a
// store as down one tick before the state does.
func (l *leader) waitForDownRecord(ctx context.Context, nodeID kv.NodeID) error {
	for {
		current := l.getState()
		if current.CheckStoreID(nodeID) != nil || current.GetNode(nodeID).Phase == pb.NodePhase_NODE_PHASE_REMOVED ||
			current.FindDownStore(nodeID) != nil || l.stores.getActivity(nodeID).getSilenceMs(l.clock.readUptimeMs()) < downDelayMs {
			return nil
		}
		if err := retry.Sleep(ctx, probeInterval/5); err != nil {
			return err
		}
	}
}

// listWaitingStores returns the stores that are up and have yet to compare their logs with that of absent. The record of a stalled store
// also lists the peers that it has fenced since its last sync.
func listWaitingStores(current state.State, stores []storeView, absent storeView) (nodeIDs []kv.NodeID) {
	if absent.IsUp || current.IsNodeLost(absent.NodeID) {
		return nil
	}
	for _, store := range stores {
		if store.IsUp && !store.statistics.GetIsStalled() && slices.Contains(current.GetFenceRecord(store.NodeID).GetPendingNodeIds(), absent.NodeID) {
			nodeIDs = append(nodeIDs, store.NodeID)
		}
	}
	return nodeIDs
}

// listRangePeers returns the nodes that share a range with nodeID.
func listRangePeers(ranges *directory.Directory, nodeID kv.NodeID) map[kv.NodeID]bool {
	isPeer := map[kv.NodeID]bool{}
	for _, entry := range ranges.ListAllRanges() {
		if membership := entry.Descriptor.Membership; kv.FindReplica(membership, nodeID) != 0 {
			for _, replicaID := range kv.ListReplicas(membership) {
				isPeer[kv.GetNodeID(replicaID)] = true
			}
		}
	}
	return isPeer
}

// addAwaitedStores reports the stores for which restarted ones wait, and returns their ids. While every range serves, it omits a
// wait between stores that share no range: their comparison stays unfinished, but suspends no replica that a range needs.
func (b statusBuilder) addAwaitedStores(ranges *directory.Directory, stores []storeView) (awaitedIDs []kv.NodeID) {
	for _, store := range stores {
		nodeIDs := listWaitingStores(b.current, stores, store)
		if len(nodeIDs) > 0 && len(b.health.unavailable) == 0 && b.health.IsComplete {
			isPeer := listRangePeers(ranges, store.NodeID)
			nodeIDs = slices.DeleteFunc(nodeIDs, func(nodeID kv.NodeID) bool { return !isPeer[nodeID] })
		}
		if len(nodeIDs) > 0 {
			awaitedIDs = append(awaitedIDs, store.NodeID)
			b.addProblem("the restarted stores %v wait for store %d at %s, which may hold the only copy of their last "+
				"writes, and do not vote in the ranges that need it: restart it with its data directory; if that is lost "+
				"for good, run `perkv node declare-lost %[2]d`", nodeIDs, store.NodeID, store.record.Address)
		}
	}
	return awaitedIDs
}
