package state

import (
	"slices"

	"github.com/perkv/perkv/internal/kv"
)

// minSurvivableZoneCount is the lowest number of zones with which a cluster outlives any one of them.
const minSurvivableZoneCount = 3

// ListWitnessesOfOtherZones returns nil unless old disks in one zone could erase what the write quorum savedIDs has saved. It then returns
// the witnesses that would prevent that. A cluster with fewer zones must be able to continue in its largest one: see
// HasRestartedZoneQuorum.
func (s State) ListWitnessesOfOtherZones(savedIDs []kv.NodeID) []kv.NodeID {
	for _, quorums := range s.listQuorums() {
		unsavedIDs := quorums.listOthers(func(nodeID kv.NodeID) bool { return slices.Contains(savedIDs, nodeID) })
		savedZones := s.listZones(quorums.listOthers(func(nodeID kv.NodeID) bool { return slices.Contains(unsavedIDs, nodeID) }))
		if len(savedZones) != 1 {
			continue
		}
		otherIDs := slices.DeleteFunc(unsavedIDs, func(nodeID kv.NodeID) bool { return s.getZone(nodeID) == savedZones[0] })
		if len(otherIDs) > 0 && len(s.listZones(s.listUnretiredStores())) >= minSurvivableZoneCount {
			return otherIDs
		}
	}
	return nil
}

// HasRestartedZoneQuorum reports whether the witnesses of one zone may have been the only ones to save an entry that a voter lacks,
// and have all restarted since. The fault model then allows for old disks on all of them, unless each store has every range.
func (s State) HasRestartedZoneQuorum(isRegistered func(kv.NodeID) bool) bool {
	storeIDs := s.listUnretiredStores()
	zones := s.listZones(storeIDs)
	if len(zones) == 1 || len(storeIDs) <= int(s.GetSettings().GetReplicaCount()) {
		return false
	}
	return slices.ContainsFunc(s.listQuorums(), func(quorums witnessQuorums) bool {
		witnessZones := s.listZones(quorums.nodeIDs)
		return (len(zones) < minSurvivableZoneCount || len(witnessZones) == 1) && slices.ContainsFunc(witnessZones, func(zone string) bool {
			return quorums.hasWriteQuorum(func(nodeID kv.NodeID) bool { return s.getZone(nodeID) == zone && !isRegistered(nodeID) })
		})
	})
}

func (s State) getZone(nodeID kv.NodeID) string { return kv.NormalizeZone(s.GetNode(nodeID).GetZone()) }

// listZones returns the distinct zones of nodeIDs.
func (s State) listZones(nodeIDs []kv.NodeID) (zones []string) {
	for _, nodeID := range nodeIDs {
		if zone := s.getZone(nodeID); !slices.Contains(zones, zone) {
			zones = append(zones, zone)
		}
	}
	return zones
}

func (s State) listUnretiredStores() (storeIDs []kv.NodeID) {
	for store := range s.ListStores() {
		if !IsRetired(store) {
			storeIDs = append(storeIDs, store.NodeId)
		}
	}
	return storeIDs
}
