package state

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/version"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// After old disks on a member and on a quorum of the witnesses, the group can continue from a state that lacks acknowledged changes.
// A member that has those changes then takes a snapshot of the other history. This file compares and merges the two.
//
// The surviving history has acknowledged changes too, so a merge takes nothing away: it deletes and shortens no hold.

// ExtractDiscardedState returns the values of s that a merge into successor, or into a later state, needs.
func (s State) ExtractDiscardedState(successor State) *pb.DiscardedMetaState {
	discarded := &pb.DiscardedMetaState{
		OracleBound: s.OracleBound, NextRangeId: s.NextRangeId, ReadSafePoint: s.ReadSafePoint, Nodes: s.Nodes,
		ClusterVersion: s.ClusterVersion, SettingRequestTs: s.GetAdministration().GetSettingRequestTs(),
		OutcomeSafePoint: s.OutcomeSafePoint,
	}
	for _, hold := range s.Holds {
		if requestTS := s.getHoldRequestTS(hold.Name); requestTS > max(s.HoldChangeFloor, successor.getHoldRequestTS(hold.Name)) {
			discarded.Holds = append(discarded.Holds, &pb.Hold{
				Name: hold.Name, Timestamp: hold.Timestamp, RequestTs: requestTS, TtlMs: hold.ExpiryUptimeMs - min(s.UptimeMs, hold.ExpiryUptimeMs),
			})
		}
	}
	return discarded
}

// getHoldRequestTS returns the request timestamp of the last change of the hold name, or else an upper bound on it.
func (s State) getHoldRequestTS(name string) kv.Timestamp {
	index, found := s.findHoldChange(name)
	if !found {
		return s.HoldChangeFloor
	}
	return s.HoldChanges[index].RequestTs
}

// ListLostChanges describes the values of discarded that s lacks. The result is empty if s descends from the state of discarded.
// It omits the safe points, which ticks raise all the time, so that one old disk can lose a value that no store has received.
func (s State) ListLostChanges(discarded *pb.DiscardedMetaState) (descriptions []string) {
	addChange := func(format string, arguments ...any) {
		descriptions = append(descriptions, fmt.Sprintf(format, arguments...))
	}
	if discarded.OracleBound > max(s.OracleBound, s.ReleasedOracleBound) {
		addChange("the oracle's bound was raised from %d to %d, and timestamps between them may have been issued twice",
			s.OracleBound, discarded.OracleBound)
	}
	if discarded.NextRangeId > s.NextRangeId {
		addChange("the next range id was raised from %d to %d", s.NextRangeId, discarded.NextRangeId)
	}
	if active := version.DecodePair(discarded.ClusterVersion).Active; active > s.GetVersion().Active {
		addChange("the finalization of cluster version %d was restored", active)
	}
	for _, name := range slices.Sorted(maps.Keys(discarded.SettingRequestTs)) {
		if discarded.SettingRequestTs[name] > s.GetAdministration().GetSettingRequestTs()[name] {
			addChange("a change of the setting %s was not restored, so check `perkv settings get`", name)
		}
	}
	for _, node := range discarded.Nodes {
		if current := s.GetNode(node.NodeId); current == nil {
			addChange("the registration of node %d at %s was restored", node.NodeId, node.Address)
		} else if current.RegistrationToken != node.RegistrationToken {
			addChange("node id %d was issued twice, and its first directory, at %s, cannot rejoin", node.NodeId, node.Address)
		}
	}
	for _, hold := range s.listLostHolds(discarded) {
		if index, found := s.findHold(hold.Name); found && s.Holds[index].Timestamp <= hold.Timestamp {
			continue // The timestamp has stayed readable, and the merge only delays the expiry.
		}
		if hold.Timestamp < s.ReadSafePoint {
			addChange("the hold %q was not restored, because the safe point has passed its timestamp %d", hold.Name, hold.Timestamp)
		} else {
			addChange("the hold %q at timestamp %d was restored", hold.Name, hold.Timestamp)
		}
	}
	return descriptions
}

// listLostHolds returns the holds of discarded that no later request has changed in s.
func (s State) listLostHolds(discarded *pb.DiscardedMetaState) []*pb.Hold {
	return slices.DeleteFunc(slices.Clone(discarded.Holds), func(hold *pb.Hold) bool { return hold.RequestTs <= s.getHoldRequestTS(hold.Name) })
}

func (d Draft) mergeDiscardedState(discarded *pb.DiscardedMetaState) {
	d.OracleBound, d.NextRangeId = max(d.OracleBound, discarded.OracleBound), max(d.NextRangeId, discarded.NextRangeId)
	if discarded.ClusterVersion != nil {
		d.raiseClusterVersion(discarded.ClusterVersion)
	}
	for _, node := range discarded.Nodes {
		if int(node.NodeId) == len(d.Nodes)+1 {
			d.restoreNode(node.CloneVT())
		}
	}
	for _, hold := range d.listLostHolds(discarded) {
		merged := &pb.HoldRecord{Name: hold.Name, Timestamp: hold.Timestamp, ExpiryUptimeMs: d.UptimeMs + hold.TtlMs}
		if index, found := d.findHold(hold.Name); found {
			merged.Timestamp = min(merged.Timestamp, d.Holds[index].Timestamp)
			merged.ExpiryUptimeMs = max(merged.ExpiryUptimeMs, d.Holds[index].ExpiryUptimeMs)
		}
		_ = d.setHold(merged) // ListLostChanges reports a hold below the safe point.
	}
	// The GC safe point follows in a new round, because stores may have accepted locks below the discarded one since.
	safePoint := discarded.ReadSafePoint
	for _, hold := range d.Holds {
		safePoint = min(safePoint, hold.Timestamp)
	}
	d.raiseReadSafePoint(safePoint)
	d.discardOutcomes(cmp.Or(discarded.OutcomeSafePoint, discarded.ReadSafePoint)) // Stores may have lost the outcomes up to it.
}

// restoreNode appends node as a replaced one if it is a meta member, which the membership lacks, or if another id has its directory
// or its address.
func (d Draft) restoreNode(node *pb.NodeRecord) {
	isSuccessor := func(other *pb.NodeRecord) bool {
		return other.RegistrationToken == node.RegistrationToken || other.Address == node.Address && !IsRetired(other)
	}
	if node.IsMeta || slices.ContainsFunc(d.Nodes, isSuccessor) {
		node.Phase = max(node.Phase, pb.NodePhase_NODE_PHASE_REPLACED)
	}
	d.Nodes = append(slices.Clip(d.Nodes), node)
}

// lowerOracleBound remembers the former bound, which a lagging member still has, so that ListLostChanges does not report it.
func (d Draft) lowerOracleBound(bound kv.Timestamp) {
	if d.IsActive(version.Incidents) {
		d.ReleasedOracleBound = max(d.ReleasedOracleBound, d.OracleBound)
	}
	d.OracleBound = min(d.OracleBound, bound)
}
