package meta

import (
	"context"
	"slices"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/meta/directory"
	"github.com/perkv/perkv/internal/meta/state"
	"github.com/perkv/perkv/internal/retry"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// maxNameSize bounds the addresses, zones and hold names that the replicated state stores.
const maxNameSize = 512

// registerNode applies registration and returns the node's id.
func (l *leader) registerNode(ctx context.Context, registration *pb.NodeRegistration) (kv.NodeID, error) {
	record := registration.Node
	if record.GetAddress() == "" || max(len(record.Address), len(record.HttpAddress), len(record.Zone)) > maxNameSize {
		return 0, kv.NewError(pb.Code_CODE_INVALID_ARGUMENT,
			"node registration: expected an address, and at most %d bytes in each address and in the zone", maxNameSize)
	}
	if record.NodeId == 0 && record.RegistrationToken == 0 {
		return 0, kv.NewError(
			pb.Code_CODE_INVALID_ARGUMENT,
			"node registration: expected a node_id or a registration_token",
		)
	}
	err := l.proposeCommand(ctx, &pb.MetaCommand{Command: &pb.MetaCommand_RegisterNode{RegisterNode: registration}})
	if err != nil || record.NodeId != 0 {
		return record.NodeId, err
	}
	return l.getState().FindNode(record.RegistrationToken).NodeId, nil
}

func (l *leader) registerStore(
	ctx context.Context, request *pb.RegisterStoreRequest, response *pb.RegisterStoreResponse,
) (err error) {
	if err := l.waitForAddressRelease(ctx, request); err != nil {
		return err
	}
	response.NodeId, err = l.registerNode(ctx, &pb.NodeRegistration{
		ReplacedNodeId: request.ReplacedNodeId,
		Node: &pb.NodeRecord{
			NodeId: request.NodeId, Address: request.Address, HttpAddress: request.HttpAddress, Zone: request.Zone,
			RegistrationToken: request.RegistrationToken,
		},
	})
	if err != nil {
		return err
	}
	l.stores.recordRegistration(response.NodeId, request.NodeId != 0, l.clock.readUptimeMs())
	current := l.getState()
	response.Settings, response.RecordedPosition = current.GetSettings(), current.GetPosition(response.NodeId)
	position := l.stores.getActivity(response.NodeId).position
	if state.IsPositionAhead(position, response.RecordedPosition) {
		response.RecordedPosition = position
	}
	l.server.logger.Info("registered a store", "node_id", response.NodeId, "address", request.Address)
	return nil
}

// waitForAddressRelease lets a store change its address once it is down at the former one. It fails if the store
// sends heartbeats from there in the meantime.
func (l *leader) waitForAddressRelease(ctx context.Context, request *pb.RegisterStoreRequest) error {
	record := l.getState().GetNode(request.NodeId)
	if record == nil || record.IsMeta || state.IsRetired(record) || record.Address == request.Address {
		return nil
	}
	startUptimeMs := l.clock.readUptimeMs()
	for {
		activity := l.stores.getActivity(request.NodeId)
		if activity.getSilenceMs(l.clock.readUptimeMs()) >= downDelayMs {
			return nil
		}
		// A heartbeat that was in flight when the request arrived proves nothing.
		if activity.contactUptimeMs > startUptimeMs+uint64(tickInterval.Milliseconds()) {
			return newAddressError(record, request.Address)
		}
		if err := retry.Sleep(ctx, probeInterval); err != nil {
			return err
		}
	}
}

func newAddressError(record *pb.NodeRecord, address string) error {
	return kv.NewError(pb.Code_CODE_INVALID_ARGUMENT, "store node_id=%d runs at %s, so the data directory at %s is a "+
		"copy: start that store with an empty data directory", record.NodeId, record.Address, address)
}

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
	for _, report := range request.Ranges {
		l.directory.AddReport(report, request.NodeId, now)
		l.hasRangeReport.Store(true)
	}
	for _, descriptor := range request.LeaderlessRanges {
		l.directory.AddReport(&pb.RangeReport{Range: descriptor}, 0, now)
		if entry := l.directory.FindRange(descriptor.StartKey); entry != nil && !entry.IsRemainder &&
			entry.Descriptor.RangeId == descriptor.RangeId {
			response.NewerRanges = append(response.NewerRanges, entry.Descriptor)
		}
	}
	if request.SettledTs == current.ReadSafePoint && len(request.SettledSpans) > 0 {
		l.gcRound.addSpans(request.SettledTs, request.SettledSpans)
	}
	l.stores.recordHeartbeat(request, l.clock.readUptimeMs())

	response.DirectoryTerm, response.MetaPositions = l.term, l.listMemberPositions()
	response.ReadSafePoint, response.GcSafePoint = current.ReadSafePoint, current.GcSafePoint
	if l.needsFirstRange(current, request) {
		response.FirstRange = current.FirstRange
	}
	response.ReleasedNodeIds = slices.DeleteFunc(slices.Clone(request.FormerNodeIds), func(nodeID kv.NodeID) bool {
		return current.GetNode(nodeID).GetPhase() != pb.NodePhase_NODE_PHASE_REMOVED
	})
	return nil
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
