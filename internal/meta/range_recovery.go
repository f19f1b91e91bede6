package meta

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/meta/directory"
	"github.com/perkv/perkv/internal/transport"
	"github.com/perkv/perkv/internal/version"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// recordRecovery proposes its command without the witnesses, because the lost stores may be a write quorum of them. It responds once
// the command is witnessed.
func (l *leader) recordRecovery(ctx context.Context, request *pb.RecordRecoveryRequest, response *pb.RangeRecovery) error {
	if request.Incident == nil || request.RangeCount > maxRangeIDCount || request.StoreEpoch > transport.MaxEpoch {
		return kv.NewError(pb.Code_CODE_INVALID_ARGUMENT, "range_count=%d store_epoch=%d: expected an incident, at most %d ranges and an "+
			"epoch of at most %d", request.RangeCount, request.StoreEpoch, maxRangeIDCount, transport.MaxEpoch)
	}
	if !l.getState().IsActive(version.MajorityRecovery) {
		return kv.NewError(pb.Code_CODE_INVALID_ARGUMENT, "a recovery needs a finalized upgrade")
	}
	if bounds := request.UnreportedBounds; bounds != nil && (bounds.FirstEpoch != 0) != l.getState().IsActive(version.RecoveryFence) {
		return kv.NewError(pb.Code_CODE_INVALID_ARGUMENT, "first_epoch=%d does not match the cluster version: run `perkv recover` with the "+
			"release of that version", bounds.FirstEpoch)
	}
	command := request.CloneVT()
	command.FirstRangeId = l.nextRangeID.Add(uint64(request.RangeCount)) - uint64(request.RangeCount)
	if err := l.proposeCommand(ctx, &pb.MetaCommand{Command: &pb.MetaCommand_RecordRecovery{RecordRecovery: command}}); err != nil {
		return err
	}
	current := l.getState()
	if !current.IsRecoveryRecorded(request) {
		return kv.NewError(pb.Code_CODE_CONDITION_FAILED, "another recovery has begun, with epoch=%d", current.RangeRecovery.StoreEpoch)
	}
	response.StoreEpoch, response.PlanDigest, response.FirstRangeId = request.StoreEpoch, request.PlanDigest, current.RangeRecovery.FirstRangeId
	response.FenceTs = current.RangeRecovery.FenceTs
	return l.waitForWitnesses(ctx)
}

// restoreReservedStores makes meta list each store with a reserved id that a range of heartbeat includes, so that a repair, a recovery
// and the operator account for it.
func (l *leader) restoreReservedStores(ctx context.Context, heartbeat *pb.StoreHeartbeatRequest) error {
	if l.getState().GetGenesis().GetMetaEpoch() == 0 {
		return nil
	}
	descriptors := slices.Clone(heartbeat.LeaderlessRanges)
	for _, report := range heartbeat.Ranges {
		descriptors = append(descriptors, report.Range)
	}
	for _, descriptor := range descriptors {
		for _, replicaID := range kv.ListReplicas(descriptor.Membership) {
			if nodeID := kv.GetNodeID(replicaID); l.getState().GetNode(nodeID).GetIsReserved() {
				command := &pb.MetaCommand_RestoreReservedStore{RestoreReservedStore: nodeID}
				if err := l.proposeCommand(ctx, &pb.MetaCommand{Command: command}); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// formatRecoveryCommand returns the command that plans a recovery from the loss of the stores nodeIDs.
func formatRecoveryCommand(nodeIDs []kv.NodeID) string {
	var texts []string
	for _, nodeID := range nodeIDs {
		texts = append(texts, strconv.FormatUint(uint64(nodeID), 10))
	}
	if len(texts) == 0 || len(texts) > maxNamedCount {
		texts = []string{"IDS"}
	}
	return fmt.Sprintf("`perkv recover plan --lost-stores %s --output FILE`", strings.Join(texts, ","))
}

// explainRejectedRemoval replaces the advice of cause if a range that has lost its majority includes the store nodeID.
func (l *leader) explainRejectedRemoval(cause error, stores []storeView, nodeID kv.NodeID) error {
	a := l.getAvailability(stores)
	if cause == nil || a.isUp[nodeID] || !slices.ContainsFunc(l.directory.ListAllRanges(), func(entry *directory.Range) bool {
		return slices.Contains(entry.Voters, nodeID) && !a.hasMajority(entry)
	}) {
		return cause
	}
	return kv.NewError(pb.Code_CODE_INVALID_ARGUMENT, "ranges of store %d have lost a majority of their replicas, which neither a removal "+
		"nor a new store restores: restart the stores that are down with their data directories; if those are lost for good, run %s",
		nodeID, formatRecoveryCommand(a.lostIDs))
}
