package state

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// maxRetentionFloorMs is twice the age at which a client with any GC retention has set the hold for an open snapshot.
const maxRetentionFloorMs = 120_000

// HasLoweredRetention reports whether the GC retention is below the one that an earlier client may rely on.
func (s State) HasLoweredRetention() bool {
	return s.getRetentionFloorMs() > s.GetSettings().GetGcRetentionMs()
}

func (s State) getRetentionFloorMs() uint64 {
	return min(s.GetAdministration().GetFormerGcRetentionMs(), maxRetentionFloorMs)
}

// GetEffectiveRetentionMs returns the GC retention that the safe points follow. A client derives the delay of its automatic
// hold from the retention, so a lower setting applies in full only once no client relies on a former one.
func (s State) GetEffectiveRetentionMs() uint64 {
	if s.HasLoweredRetention() && s.UptimeMs < s.RetentionFloorExpiryUptimeMs {
		return s.getRetentionFloorMs()
	}
	return s.GetSettings().GetGcRetentionMs()
}

// ListChangedSettings returns the names of the fields of change that are not 0.
func ListChangedSettings(change *pb.ClusterSettings) (names []string) {
	change.ProtoReflect().Range(func(field protoreflect.FieldDescriptor, _ protoreflect.Value) bool {
		names = append(names, string(field.Name()))
		return true
	})
	return names
}

// IsSettingRequestApplied reports whether request, or a later one for the same setting, was applied.
func (s State) IsSettingRequestApplied(request *pb.ChangeSettingRequest) bool {
	return !slices.ContainsFunc(ListChangedSettings(request.Change), func(name string) bool {
		return s.GetAdministration().GetSettingRequestTs()[name] < request.RequestTs
	})
}

// GetMaintenance returns the last change of the maintenance of nodeID, or nil.
func (s State) GetMaintenance(nodeID kv.NodeID) *pb.MaintenanceRecord {
	for _, record := range s.GetAdministration().GetMaintenance() {
		if record.NodeId == nodeID {
			return record
		}
	}
	return nil
}

// GetMaintenanceTTLMs returns the remaining time of the maintenance of nodeID, or 0. A node that is being removed, was
// replaced or was declared lost is not expected to return, so it has none.
func (s State) GetMaintenanceTTLMs(nodeID kv.NodeID) uint64 {
	expiryUptimeMs := s.GetMaintenance(nodeID).GetExpiryUptimeMs()
	if expiryUptimeMs <= s.UptimeMs || s.GetNode(nodeID).GetPhase() != pb.NodePhase_NODE_PHASE_ACTIVE || s.IsNodeLost(nodeID) {
		return 0
	}
	return expiryUptimeMs - s.UptimeMs
}

// IsInMaintenance reports whether nodeID may stop at any time, and is expected to return.
func (s State) IsInMaintenance(nodeID kv.NodeID) bool { return s.GetMaintenanceTTLMs(nodeID) > 0 }

// changeAdministration applies change unless another one has preceded it. Two changes that are each safe, such as the
// maintenance of two stores of one range, therefore never pass their checks at the same time.
func (d Draft) changeAdministration(change *pb.AdministrationChange) error {
	next := cmp.Or(d.Administration.CloneVT(), &pb.Administration{})
	if next.Revision != change.ExpectedRevision {
		return kv.NewError(pb.Code_CODE_UNAVAILABLE, "another change of a setting or a maintenance was concurrent: retry")
	}
	next.Revision++
	if change.Setting != nil {
		if err := d.CheckStoreCount(change.Setting.Change.GetReplicaCount()); err != nil {
			return err
		}
		d.mergeSetting(next, change.Setting)
		d.RetentionFloorExpiryUptimeMs = max(d.RetentionFloorExpiryUptimeMs, change.RetentionFloorExpiryUptimeMs)
	}
	if change.Maintenance != nil {
		next.Maintenance = append(slices.DeleteFunc(next.Maintenance, func(record *pb.MaintenanceRecord) bool {
			return record.NodeId == change.Maintenance.NodeId || d.GetNode(record.NodeId).GetPhase() == pb.NodePhase_NODE_PHASE_REMOVED
		}), change.Maintenance)
	}
	d.Administration = next
	return nil
}

// CheckStoreCount returns an error if replicaCount exceeds both the current setting and the number of active stores.
func (s State) CheckStoreCount(replicaCount uint32) error {
	activeCount := uint32(0)
	for store := range s.ListStores() {
		if store.Phase == pb.NodePhase_NODE_PHASE_ACTIVE {
			activeCount++
		}
	}
	if replicaCount > max(activeCount, s.GetSettings().GetReplicaCount()) {
		return kv.NewError(pb.Code_CODE_INVALID_ARGUMENT, "replica_count=%d needs as many stores, but the cluster has %d: "+
			"add stores with `perkv store --join` first", replicaCount, activeCount)
	}
	return nil
}

func (s State) mergeSetting(next *pb.Administration, request *pb.ChangeSettingRequest) {
	next.Settings = s.GetSettings().CloneVT()
	if request.Change.GetGcRetentionMs() != 0 {
		next.FormerGcRetentionMs = max(next.FormerGcRetentionMs, next.Settings.GcRetentionMs)
	}
	proto.Merge(next.Settings, request.Change)
	if next.SettingRequestTs == nil {
		next.SettingRequestTs = map[string]uint64{}
	}
	for _, name := range ListChangedSettings(request.Change) {
		next.SettingRequestTs[name] = request.RequestTs
	}
}
