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
	if len(storeZones) < 2 || current.FirstRange == nil {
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
	memberZones, memberCount := groupByZone(current.ListMembers()), 0
	for _, nodeIDs := range memberZones {
		memberCount += len(nodeIDs)
	}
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
