package meta

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/perkv/perkv/internal/event"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/meta/directory"
	"github.com/perkv/perkv/internal/meta/state"
	"github.com/perkv/perkv/internal/syncutil"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

func (l *leader) receiveHeartbeat(
	ctx context.Context, request *pb.StoreHeartbeatRequest, response *pb.StoreHeartbeatResponse,
) error {
	if err := l.validateHeartbeat(request); err != nil {
		// A deposed leader may not know the store's latest registration.
		if err := waitForCallback(ctx, l.ConfirmLeadership); err != nil {
			return err
		}
		return err
	}
	current, now := l.getState(), time.Now()
	l.claims.recordHeartbeat(request, l.clock.readUptimeMs()) // First, so that no reported range lacks its claim.
	for _, report := range request.Ranges {
		l.directory.AddReport(report, request.NodeId, now)
		l.hasRangeReport.Store(true)
		l.reserveRangeID(report.Range.RangeId)
	}
	for _, descriptor := range request.LeaderlessRanges {
		l.directory.AddReport(&pb.RangeReport{Range: descriptor}, 0, now)
		l.reserveRangeID(descriptor.RangeId)
		if entry := l.directory.FindRange(descriptor.StartKey); entry != nil && !entry.IsRemainder &&
			entry.Descriptor.RangeId == descriptor.RangeId {
			response.NewerRanges = append(response.NewerRanges, entry.Descriptor)
		}
	}
	if request.SettledTs == current.ReadSafePoint && len(request.SettledSpans) > 0 {
		l.gcRound.addSpans(request.SettledTs, request.SettledSpans)
	}
	previous := l.stores.getActivity(request.NodeId).statistics
	l.stores.recordHeartbeat(request, l.clock.readUptimeMs())
	if len(request.Statistics.GetUnreachablePeerIds()) != len(previous.GetUnreachablePeerIds()) {
		syncutil.SendSignal(l.silenceChanges)
	}
	l.history.receiveNodeReport(request.EventReport, event.Node{ID: request.NodeId, Address: request.Address})
	l.stores.recordSightings(request.HeardPeerIds, l.clock.readUptimeMs())
	activity := l.stores.getActivity(request.NodeId)
	response.IsLagging = activity.hasLaggingVoter(l.clock.readUptimeMs())
	response.WatchedPeerIds = slices.Collect(maps.Keys(activity.brokenLinks))
	if peers := l.referencePeers.Load(); peers != nil {
		response.WatchedPeerIds = append(response.WatchedPeerIds, (*peers)[request.NodeId]...)
	}
	if faults := l.reachabilityFaults.Load(); faults != nil {
		response.ReachabilityFault = (*faults)[request.NodeId]
	}

	response.DirectoryTerm, response.DownNodeIds = l.term, current.ListDownStoreIDs()
	response.IsRecoveryUnfinished = current.RangeRecovery.GetUnreportedBounds() != nil
	response.RemovalCheck = l.removalCheck.recordHeartbeat(request)
	response.Cluster = &pb.GetClusterResponse{}
	l.describeCluster(response.Cluster)
	if witnessed, isKnown := l.witnesses.getWitnessedState(); isKnown {
		l.addWitnessedState(witnessed, request, response)
	}
	if err := l.restoreReservedStores(ctx, request); err != nil {
		return err
	}
	return l.checkStoreTimestamps(ctx, request)
}

// addWitnessedState fills the fields of response on which a store acts irreversibly.
func (l *leader) addWitnessedState(witnessed state.State, request *pb.StoreHeartbeatRequest, response *pb.StoreHeartbeatResponse) {
	response.MetaPositions = l.listMemberPositions()
	if !witnessed.GetNode(request.NodeId).GetIsFenced() { // The fence may have been applied during this request.
		response.Epochs = witnessed.GetEpochs()
	}
	response.ReadSafePoint, response.GcSafePoint = witnessed.ReadSafePoint, witnessed.GcSafePoint
	response.OutcomeSafePoint, response.OutcomeGcSafePoint = witnessed.OutcomeSafePoint, witnessed.OutcomeGcSafePoint
	if l.needsFirstRange(witnessed, request) {
		response.FirstRange = witnessed.FirstRange
	}
	response.ReleasedNodeIds = slices.DeleteFunc(slices.Clone(request.FormerNodeIds), func(nodeID kv.NodeID) bool {
		return witnessed.GetNode(nodeID).GetPhase() != pb.NodePhase_NODE_PHASE_REMOVED
	})
	// No range includes a removed id, but its outdated data may be all that is left of an unavailable range.
	if len(response.ReleasedNodeIds) > 0 {
		if summary := l.getSummary(); !summary.IsComplete || summary.UnavailableCount > 0 || response.IsRecoveryUnfinished {
			response.ReleasedNodeIds = nil
		}
	}
}

// needsFirstRange reports whether the sender is an initial replica of the first range that may not exist yet. Such a
// replica can hold acknowledged entries, but cannot campaign, so the range would not survive the loss of its leader.
func (l *leader) needsFirstRange(current state.State, request *pb.StoreHeartbeatRequest) bool {
	replicaID := kv.FindReplica(current.FirstRange.GetMembership(), request.NodeId)
	if replicaID == 0 {
		return false
	}
	if !current.IsFirstRangeReported && !l.hasRangeReport.Load() {
		return true
	}
	entry := l.directory.FindRange(nil)
	return request.Statistics.GetReplicaCount() == 0 && entry != nil &&
		kv.FindReplica(entry.Descriptor.Membership, request.NodeId) == replicaID
}

func (l *leader) validateHeartbeat(request *pb.StoreHeartbeatRequest) error {
	current := l.getState()
	if err := current.CheckNode(request.NodeId, false); err != nil {
		return err
	}
	if record := current.GetNode(request.NodeId); request.Address != record.Address {
		return newAddressError(record, request.Address)
	}
	if err := l.checkNodeVersion(request.Address, request.Statistics.GetVersion()); err != nil {
		return err
	}
	for _, report := range request.Ranges {
		if err := directory.ValidateDescriptor(report.Range); err != nil {
			return err
		}
	}
	for _, descriptor := range request.LeaderlessRanges {
		if err := directory.ValidateDescriptor(descriptor); err != nil {
			return err
		}
	}
	return nil
}
