package meta

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/meta/directory"
	"github.com/perkv/perkv/internal/meta/state"
	"github.com/perkv/perkv/internal/retry"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// A node in maintenance may stop at any time. It receives no leaders and no replicas, and its replicas are not repaired. It
// still votes and campaigns, and hands a group over only to a healthy voter, so a group that has no other leader keeps it.

// handoverRetryDelay follows a failed transfer of the oracle, because each attempt delays the proposals of the meta group.
const handoverRetryDelay = 2 * time.Second

func (l *leader) maintainNode(ctx context.Context, request *pb.MaintainNodeRequest, response *pb.MaintainNodeResponse) error {
	current, err := l.beginAdministration(ctx, request.RequestTs)
	if err != nil {
		return err
	}
	node := current.GetNode(request.NodeId)
	if node == nil {
		return kv.NewError(pb.Code_CODE_NOT_FOUND, "node_id=%d is not registered: `perkv status` lists the ids", request.NodeId)
	}
	if request.RequestTs > current.GetMaintenance(node.NodeId).GetRequestTs() {
		record := &pb.MaintenanceRecord{NodeId: node.NodeId, RequestTs: request.RequestTs}
		if request.TtlMs > 0 {
			if err := l.checkMaintenance(ctx, current, node); err != nil {
				return err
			}
			record.ExpiryUptimeMs = l.clock.readUptimeMs() + min(request.TtlMs, maxDurationMs)
		}
		if err := l.proposeAdministration(ctx, current, &pb.AdministrationChange{Maintenance: record}); err != nil {
			return err
		}
		l.server.logger.Info("changed the maintenance of a node", "node_id", node.NodeId, "ttl_ms", request.TtlMs)
	}
	if request.TtlMs == 0 {
		return nil
	}
	if current = l.getState(); !current.IsInMaintenance(node.NodeId) {
		return newRejection("the maintenance of node_id=%d has ended before the node could stop: repeat the command", node.NodeId)
	}
	response.PendingStep = l.describePendingStep(ctx, current, node)
	return nil
}

// describePendingStep returns why node, which is in maintenance, should not stop yet, or "".
func (l *leader) describePendingStep(ctx context.Context, current state.State, node *pb.NodeRecord) string {
	leaderCount := 0
	if !node.IsMeta && current.FindDownStore(node.NodeId) == nil {
		// The statistics lag behind the directory, and are what the status shows.
		leaderCount = max(l.directory.GetStoreCounts(node.NodeId).LeaderCount, int(l.stores.getActivity(node.NodeId).statistics.GetLeaderCount()))
	}
	switch {
	case node.NodeId == l.nodeID:
		return "it still runs the oracle"
	case leaderCount > 0:
		return fmt.Sprintf("it still leads %d ranges", leaderCount)
	case l.executor.IsCopyingTo(node.NodeId), l.executor.IsRaisingDependenceOn(node.NodeId):
		return "a change of one of its ranges is in progress"
	}
	// Replicas may have moved, and other nodes may have failed, since the maintenance began.
	if err := l.checkMaintenance(ctx, current, node); err != nil {
		return kv.ConvertError(err).Message
	}
	if missingIDs := l.listWitnessesNeededDuringMaintenance(current); slices.Contains(missingIDs, node.NodeId) {
		return fmt.Sprintf("meta would issue no timestamps without its witnesses %v, which are down or in maintenance", missingIDs)
	}
	return ""
}

// listWitnessesNeededDuringMaintenance returns the witnesses that are down or in maintenance, unless the others are a write
// quorum. That quorum can exceed the majority of every range until selectWitnesses has replaced those witnesses or lowered it.
func (l *leader) listWitnessesNeededDuringMaintenance(current state.State) []kv.NodeID {
	var remainingIDs []kv.NodeID
	for _, store := range l.listStores(current) {
		if store.IsUp && !store.IsInMaintenance {
			remainingIDs = append(remainingIDs, store.NodeID)
		}
	}
	return current.ListMissingWitnesses(remainingIDs)
}

// voterFaults says why a node does not count towards a majority. A node without an entry counts.
type voterFaults map[kv.NodeID]string

const (
	faultStops         = "would stop"
	faultInMaintenance = "is in maintenance"
	faultCatchingUp    = "is catching up"
)

// checkMaintenance returns an error unless every group of node keeps a majority without it and the nodes in maintenance.
func (l *leader) checkMaintenance(ctx context.Context, current state.State, node *pb.NodeRecord) error {
	if node.Phase != pb.NodePhase_NODE_PHASE_ACTIVE || current.IsNodeLost(node.NodeId) {
		return newRejection("node_id=%d is being removed, was replaced or was declared lost: expected a node that stays", node.NodeId)
	}
	if node.IsMeta {
		faults := l.listMemberFaults(ctx, current)
		faults[node.NodeId] = faultStops
		return faults.checkMembership("the meta group", current.Membership, nil)
	}
	if current.FirstRange != nil && l.directory.HasGap() {
		return newRejection("some ranges are unreported, and may need node_id=%d for their majority: follow `perkv status` first", node.NodeId)
	}
	stores := l.listStores(current)
	faults, unreachablePeers := l.listStoreFaults(ctx, stores), map[kv.NodeID][]kv.NodeID{}
	faults[node.NodeId] = faultStops
	for _, store := range stores {
		unreachablePeers[store.NodeID] = store.UnreachablePeers
	}
	for _, entry := range l.directory.ListAllRanges() {
		if kv.FindReplica(entry.Descriptor.Membership, node.NodeId) != 0 {
			name := fmt.Sprintf("range %d", entry.Descriptor.RangeId)
			if err := faults.checkMembership(name, entry.Descriptor.Membership, unreachablePeers); err != nil {
				return err
			}
		}
	}
	return nil
}

func (l *leader) listMemberFaults(ctx context.Context, current state.State) voterFaults {
	faults, responses, laggingIDs := voterFaults{}, l.listLiveMembers(ctx, current), l.listLaggingMembers()
	for member := range current.ListMembers() {
		switch response := responses[member.NodeId]; {
		case current.IsInMaintenance(member.NodeId):
			faults[member.NodeId] = faultInMaintenance
		case response == nil:
			faults[member.NodeId] = "is down"
		case member.Phase != pb.NodePhase_NODE_PHASE_ACTIVE:
			faults[member.NodeId] = "is being removed"
		case response.DiskFault != "":
			faults[member.NodeId] = "has a " + response.DiskFault + " disk"
		case !response.IsStarted || slices.Contains(laggingIDs, member.NodeId):
			faults[member.NodeId] = faultCatchingUp
		}
	}
	return faults
}

func (l *leader) listStoreFaults(ctx context.Context, stores []storeView) voterFaults {
	faults := voterFaults{}
	for _, record := range l.listSilentStores(ctx, stores) { // A store counts as up for downDelayMs after it stops.
		faults[record.NodeId] = "does not respond"
	}
	for _, store := range stores {
		switch {
		case store.IsInMaintenance:
			faults[store.NodeID] = faultInMaintenance
		case !store.IsUp:
			faults[store.NodeID] = "is down"
		case faults[store.NodeID] != "":
		case store.IsFaulty || store.statistics.GetIsStopping() || store.statistics.GetIsDiskFull():
			faults[store.NodeID] = "is faulty, full or stopping"
		case store.statistics == nil || store.statistics.IsCatchingUp || store.isLagging:
			faults[store.NodeID] = faultCatchingUp
		}
	}
	return faults
}

// checkMembership returns an error unless each voter set of membership has a majority without a fault that one of them
// reaches. The error is transient if a voter is catching up.
func (f voterFaults) checkMembership(groupName string, membership *pb.Membership, unreachablePeers map[kv.NodeID][]kv.NodeID) error {
	for _, replicaIDs := range [][]kv.ReplicaID{membership.Voters, membership.OutgoingVoters} {
		voters := directory.ListNodes(replicaIDs)
		healthyIDs := slices.DeleteFunc(slices.Clone(voters), func(nodeID kv.NodeID) bool { return f[nodeID] != "" })
		canLead := func(leaderID kv.NodeID) bool {
			isUnreachable := func(nodeID kv.NodeID) bool { return slices.Contains(unreachablePeers[leaderID], nodeID) }
			return len(slices.DeleteFunc(slices.Clone(healthyIDs), isUnreachable)) > len(voters)/2
		}
		if len(voters) == 0 || slices.ContainsFunc(healthyIDs, canLead) {
			continue
		}
		code, causes, remedy := pb.Code_CODE_INVALID_ARGUMENT, "", "follow `perkv status` first"
		if len(voters) < minLoweredReplicaCount {
			remedy = "it needs at least 3 voters"
		}
		for _, nodeID := range voters {
			switch f[nodeID] {
			case "":
				continue
			case faultCatchingUp:
				code = pb.Code_CODE_UNAVAILABLE
			case faultInMaintenance:
				remedy = fmt.Sprintf("when node %d runs, end its maintenance with `perkv node maintain %[1]d --end`", nodeID)
			}
			causes += fmt.Sprintf(", node %d %s", nodeID, f[nodeID])
		}
		if len(healthyIDs) > len(voters)/2 {
			causes += ", and the others cannot reach each other"
		}
		return kv.NewError(code, "%s would lose its majority: of its voters %v%s: %s", groupName, voters, causes, remedy)
	}
	return nil
}

// runOracleHandover transfers the leadership of a member in maintenance to a healthy voter, if there is one.
func (l *leader) runOracleHandover(ctx context.Context) {
	for retry.Sleep(ctx, probeInterval) == nil {
		current := l.getState()
		if !current.IsInMaintenance(l.nodeID) {
			continue
		}
		faults := l.listMemberFaults(ctx, current)
		for _, nodeID := range directory.ListNodes(current.Membership.Voters) {
			if faults[nodeID] != "" || nodeID == l.nodeID || isCutOff(l.memberHealth.getVerdicts()[nodeID]) {
				continue
			}
			l.server.logger.Info("transferring the meta leadership for maintenance", "successor_id", nodeID)
			if l.transferOracle(ctx, nodeID) || retry.Sleep(ctx, handoverRetryDelay) != nil {
				return
			}
		}
	}
}
