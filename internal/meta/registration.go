package meta

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/meta/state"
	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// maxNameSize bounds the addresses, zones and hold names that the replicated state stores.
const maxNameSize = 512

// minLiveContactCount heartbeats or registrations, less than downDelayMs apart, show that their store runs. One that has died may still
// have calls in transit, but has repeated each only after a timeout of downDelayMs or more.
const minLiveContactCount = 3

// registerNode applies registration and returns the node's id.
func (l *leader) registerNode(ctx context.Context, registration *pb.NodeRegistration) (kv.NodeID, error) {
	record := registration.Node
	if record.GetAddress() == "" || max(len(record.Address), len(record.HttpAddress), len(record.Zone)) > maxNameSize {
		return 0, kv.NewError(pb.Code_CODE_INVALID_ARGUMENT,
			"node registration: expected an address, and at most %d bytes in each address and in the zone", maxNameSize)
	}
	if record.NodeId == 0 && record.RegistrationToken == 0 {
		return 0, kv.NewError(pb.Code_CODE_INVALID_ARGUMENT, "node registration: expected a node_id or a registration_token")
	}
	replicated := &pb.NodeRegistration{Node: record, ReplacedNodeId: registration.ReplacedNodeId}
	command := &pb.MetaCommand{Command: &pb.MetaCommand_RegisterNode{RegisterNode: replicated}}
	if !record.IsMeta && record.NodeId != 0 {
		// The directory may hold the last copy of a commit. As on any start, the store votes only if its log is not behind.
		// One command decides, because the store retires its id if that fails with CODE_NODE_REMOVED.
		command.Command = &pb.MetaCommand_ReinstateStore{ReinstateStore: record}
	}
	err := l.proposeCommand(ctx, command)
	if err == nil { // A finalization that precedes command in the log may not have seen the node.
		err = l.checkNodeVersion(record.Address, registration.Version)
	}
	if err != nil || record.NodeId != 0 {
		return record.NodeId, err
	}
	return l.getState().FindNode(record.RegistrationToken).NodeId, nil
}

func (l *leader) registerStore(
	ctx context.Context, request *pb.RegisterStoreRequest, response *pb.RegisterStoreResponse,
) (err error) {
	if err := l.checkNodeVersion(request.Address, request.Version); err != nil {
		return err
	}
	// A draining store serves until it is removed, but has no successor.
	record := l.getState().GetNode(request.NodeId)
	// Only a meta group that has lost entries issues an id twice. Two disks under one id would vote with each other's state.
	if record.GetRegistrationToken() != 0 && request.RegistrationToken != 0 && request.RegistrationToken != record.RegistrationToken {
		return kv.NewError(pb.Code_CODE_INVALID_ARGUMENT, "node_id=%d belongs to another data directory, at %s: keep this one, "+
			"and start the store with an empty directory", request.NodeId, record.Address)
	}
	if response.IsFenced = record.GetIsFenced(); response.IsFenced {
		return nil
	}
	if l.getState().WasRemovalRequested(request.NodeId) && record.GetPhase() == pb.NodePhase_NODE_PHASE_REMOVED ||
		l.getState().IsSuccessorRefused(request.ReplacedNodeId, request.RegistrationToken) {
		response.WasDrained = true
		return nil
	}
	if err := l.probeOriginalStore(ctx, request); err != nil {
		return err
	}
	if err := l.waitForDisplacedStores(ctx, request); err != nil {
		return err
	}
	if err := l.probeDisplacedStores(ctx, request); err != nil {
		return err
	}
	if err := l.recordImpliedRemoval(ctx, request.Address); err != nil {
		return err
	}
	response.NodeId, err = l.registerNode(ctx, &pb.NodeRegistration{
		ReplacedNodeId: request.ReplacedNodeId, Version: request.Version,
		Node: &pb.NodeRecord{
			NodeId: request.NodeId, Address: request.Address, HttpAddress: request.HttpAddress, Zone: request.Zone,
			RegistrationToken: request.RegistrationToken,
		},
	})
	if err != nil {
		return err
	}
	current := l.getState()
	if response.IsFenced = current.GetNode(response.NodeId).GetIsFenced(); response.IsFenced { // The fence followed the registration.
		return nil
	}
	l.stores.recordRegistration(response.NodeId, request.NodeId != 0, l.clock.readUptimeMs())
	response.ReadSafePoint, response.ClusterVersion = current.ReadSafePoint, l.getClusterVersion().Encode()
	response.OutcomeGcSafePoint, response.Epochs = current.OutcomeGcSafePoint, current.GetEpochs()
	response.Settings, response.RecordedPosition = current.GetSettings(), current.GetPosition(response.NodeId)
	position := l.stores.getActivity(response.NodeId).position
	if state.IsPositionAhead(position, response.RecordedPosition) {
		response.RecordedPosition = position
	}
	l.server.logger.Info("registered a store", "node_id", response.NodeId, "address", request.Address)
	return nil
}

// recordImpliedRemoval sets was_drained for a store that data format 1 removed at address. After another store has
// registered there, it would count as replaced.
func (l *leader) recordImpliedRemoval(ctx context.Context, address string) error {
	current := l.getState()
	for _, record := range current.Nodes {
		if record.Address == address && record.Phase == pb.NodePhase_NODE_PHASE_REMOVED && !record.WasDrained &&
			current.WasRemovalRequested(record.NodeId) {
			return l.recordRemovalRequest(ctx, record.NodeId)
		}
	}
	return nil
}

// probeOriginalStore fails if another process runs at the address of request, on a copy of the same directory. The sender would
// otherwise start a new incarnation, which its peers would report to that process as the proof of an old disk.
func (l *leader) probeOriginalStore(ctx context.Context, request *pb.RegisterStoreRequest) error {
	record := cmp.Or(l.getState().GetNode(request.NodeId), l.getState().FindNode(request.RegistrationToken))
	if request.ProcessNonce == 0 || record == nil || record.Address != request.Address {
		return nil
	}
	peer, startUptimeMs := l.server.pool.GetPeer(request.Address, transport.LaneBulk), l.clock.readUptimeMs()
	holder := findStoreProcess(ctx, peer, record)
	// The sender answers too, unless meta cannot reach it. A paused original gets as long as it would have before it counts as down.
	for holder == nil && l.clock.readUptimeMs() < min(startUptimeMs, l.stores.getActivity(record.NodeId).contactUptimeMs)+downDelayMs {
		if err := retry.Sleep(ctx, probeInterval/5); err != nil {
			return err
		}
		holder = findStoreProcess(ctx, peer, record)
	}
	// No node can use the sender yet, and the original may still be paused. The address of a retired id may lead to its successor instead.
	if holder == nil && request.HasFailedOwnProbe && !state.IsRetired(record) {
		return kv.NewError(pb.Code_CODE_UNAVAILABLE, "neither meta nor store node_id=%d itself reaches a store at %s: check its --advertise address",
			record.NodeId, record.Address)
	}
	if holder == nil || holder.ProcessNonce == request.ProcessNonce {
		return nil
	}
	return kv.NewError(pb.Code_CODE_INVALID_ARGUMENT, "store node_id=%d runs at %s in another process, so this data directory is a copy: "+
		"start this store with an empty data directory and its own --advertise address", record.NodeId, record.Address)
}

// waitForDisplacedStores returns once every store whose id or address request would take over is down. It fails if one
// of them keeps sending heartbeats. A returning store that answers at its address does not wait for a store that
// only advertises it, such as its predecessor on another machine.
func (l *leader) waitForDisplacedStores(ctx context.Context, request *pb.RegisterStoreRequest) error {
	hasSameAddress := func(record *pb.NodeRecord) bool { return record.Address == request.Address }
	ownsAddress := cmp.Or(request.NodeId, request.ReplacedNodeId) != 0 &&
		slices.ContainsFunc(listDisplacedStores(l.getState(), request), hasSameAddress) && l.probeSender(ctx, request)
	startUptimeMs, contactTimes := l.clock.readUptimeMs(), map[kv.NodeID][]uint64{}
	for {
		isWaiting := false
		for _, record := range listDisplacedStores(l.getState(), request) {
			if ownsAddress && hasSameAddress(record) {
				continue
			}
			activity := l.stores.getActivity(record.NodeId)
			contactUptimeMs := max(activity.contactUptimeMs, activity.restartUptimeMs)
			if contactUptimeMs > startUptimeMs && !slices.Contains(contactTimes[record.NodeId], contactUptimeMs) {
				contactTimes[record.NodeId] = append(contactTimes[record.NodeId], contactUptimeMs)
			}
			if len(contactTimes[record.NodeId]) >= minLiveContactCount {
				return newAddressError(record, request.Address)
			}
			isWaiting = isWaiting || l.clock.readUptimeMs() < contactUptimeMs+downDelayMs
		}
		if !isWaiting {
			return nil
		}
		if err := retry.Sleep(ctx, probeInterval); err != nil {
			return err
		}
	}
}

// probeSender reports whether the sender of request answers at its address. It repeats the probe, because the pool refuses
// calls to an address that was down until the next dial.
func (l *leader) probeSender(ctx context.Context, request *pb.RegisterStoreRequest) bool {
	sender := &pb.NodeRecord{Address: request.Address, RegistrationToken: request.RegistrationToken}
	for deadline := time.Now().Add(probeTimeout); !l.probeStore(ctx, sender); {
		if time.Now().After(deadline) || retry.Sleep(ctx, probeInterval) != nil {
			return false
		}
	}
	return true
}

// probeDisplacedStores fails if a store that request would displace or replace answers at its registered address. A
// store sends no heartbeats while it replays its log or waits for its peers.
func (l *leader) probeDisplacedStores(ctx context.Context, request *pb.RegisterStoreRequest) error {
	current := l.getState()
	for _, record := range append(listDisplacedStores(current, request), current.GetNode(request.ReplacedNodeId)) {
		if record != nil && !state.IsRetired(record) && l.probeStore(ctx, record) {
			return newAddressError(record, request.Address)
		}
	}
	return ctx.Err()
}

// listDisplacedStores returns the stores that have the id of request at another address, or its address under another id.
func listDisplacedStores(current state.State, request *pb.RegisterStoreRequest) (displaced []*pb.NodeRecord) {
	nodeID := cmp.Or(request.NodeId, current.FindNode(request.RegistrationToken).GetNodeId())
	for record := range current.ListStores() {
		hasSameID, hasSameAddress := record.NodeId == nodeID, record.Address == request.Address
		if hasSameID != hasSameAddress && !state.IsRetired(record) && record.NodeId != request.ReplacedNodeId {
			displaced = append(displaced, record)
		}
	}
	return displaced
}

// newAddressError refuses a store at address that has the id or the address of the running store record.
func newAddressError(record *pb.NodeRecord, address string) error {
	if record.Address == address {
		return kv.NewError(pb.Code_CODE_INVALID_ARGUMENT, "store node_id=%d is running and advertises %s: "+
			"give each store its own --advertise address", record.NodeId, address)
	}
	return kv.NewError(pb.Code_CODE_INVALID_ARGUMENT, "store node_id=%d runs at %s, so the data directory at %s is a "+
		"copy: start that store with an empty data directory", record.NodeId, record.Address, address)
}
