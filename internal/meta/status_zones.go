package meta

import (
	"cmp"
	"fmt"
	"iter"
	"maps"
	"slices"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/meta/placement"
	"github.com/perkv/perkv/internal/meta/state"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// listZoneProblems describes why the loss of one zone could stop a cluster that uses zones. It considers the nodes that
// are not being removed, whether or not they are up.
func listZoneProblems(current state.State) (problems []string) {
	var stores []placement.Store
	storeZones := groupByZone(current.ListStores())
	for zone, nodeIDs := range storeZones {
		for _, nodeID := range nodeIDs {
			stores = append(stores, placement.Store{NodeID: nodeID, Zone: zone})
		}
	}
	if !usesZones(current) {
		return nil
	}
	replicaCount := int(current.GetSettings().ReplicaCount)
	if nodeIDs := storeZones[""]; len(nodeIDs) > 0 {
		problems = append(problems, fmt.Sprintf("%d stores, such as %v, have no zone although the others do, so a range may have "+
			"a majority in their real zone: restart them with --zone", len(nodeIDs), nodeIDs[:min(len(nodeIDs), maxNamedCount)]))
	} else if replicaCount >= 3 && !placement.SurvivesZoneLoss(stores, replicaCount) {
		problems = append(problems, fmt.Sprintf("ranges would not survive the loss of a zone, because the stores of the zones %q "+
			"cannot hold replica_count=%d replicas with at most %d in each: add stores to another zone, or to the smallest",
			slices.Sorted(maps.Keys(storeZones)), replicaCount, (replicaCount-1)/2))
	}
	memberZones, memberCount := groupMembersByZone(current)
	if memberCount == 2 {
		problems = append(problems, "meta would not survive the loss of a zone, because it needs both of its 2 members: "+
			"add a member in a third zone")
	}
	for _, zone := range slices.Sorted(maps.Keys(memberZones)) {
		if nodeIDs := memberZones[zone]; zone != "" && memberCount >= 3 && 2*len(nodeIDs) >= memberCount {
			problems = append(problems, fmt.Sprintf("meta would not survive the loss of zone %q, which has the members %v of %d: "+
				"spread the members over three zones, or restart them with their real --zone", zone, nodeIDs, memberCount))
		}
	}
	return problems
}

// listMemberWarnings describes the layouts of meta that tolerate less than the ranges do. They are no problems, because no step of
// an operator has to wait for their end.
func listMemberWarnings(current state.State) (warnings []string) {
	memberZones, memberCount := groupMembersByZone(current)
	switch isZoned := usesZones(current); {
	case current.GetSettings().GetReplicaCount() < 3:
	case memberCount == 1:
		warnings = append(warnings, "meta has a single member, whose loss would stop every transaction: add two more, on other machines "+
			"and in other zones")
	case memberCount == 2 && !isZoned: // listZoneProblems has the other case.
		warnings = append(warnings, "meta needs both of its 2 members, so the loss of either would stop every transaction: add a third")
	case isZoned && len(memberZones[""]) > 0:
		warnings = append(warnings, fmt.Sprintf("the meta members %v have no zone although the stores do, so one zone may hold a majority "+
			"of meta: restart them with --zone", memberZones[""]))
	}
	return warnings
}

func usesZones(current state.State) bool {
	return len(groupByZone(current.ListStores())) >= 2 && current.FirstRange != nil
}

func groupMembersByZone(current state.State) (nodeIDs map[string][]kv.NodeID, memberCount int) {
	nodeIDs = groupByZone(current.ListMembers())
	for _, zoneIDs := range nodeIDs {
		memberCount += len(zoneIDs)
	}
	return nodeIDs, memberCount
}

// groupByZone returns the ids of the active records, in their order, by the first spelling of their zone.
func groupByZone(records iter.Seq[*pb.NodeRecord]) map[string][]kv.NodeID {
	nodeIDs, spellings := map[string][]kv.NodeID{}, map[string]string{}
	for record := range records {
		if record.Phase == pb.NodePhase_NODE_PHASE_ACTIVE {
			normalized := kv.NormalizeZone(record.Zone)
			zone := cmp.Or(spellings[normalized], record.Zone)
			spellings[normalized] = zone
			nodeIDs[zone] = append(nodeIDs[zone], record.NodeId)
		}
	}
	return nodeIDs
}
