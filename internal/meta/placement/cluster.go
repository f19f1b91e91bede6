// Package placement decides which stores hold each range's replicas and its leader.
//
// UpdateLayout and Plan are pure functions; an Executor carries out the planned actions.
//
// Invariants:
//  1. A range has at most one action in flight, and Plan counts that action as finished.
//  2. Each balancing action lowers the sum of the squared store scores, so balancing ends on a steady cluster.
//  3. A range's voters end up in one group of the layout, which bounds the peers of each store. Only a repair that has
//     no target in any group leaves the layout.
//  4. No action makes the quorum of a range depend on provisional stores, except a repair that has no other target
//     while every range is available. No range then needs the return of a predecessor.
//  5. The copies to a store never exceed its spare bytes.
package placement

import (
	"slices"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/meta/directory"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// MaxReplicaCount bounds the replica_count setting.
const MaxReplicaCount = 7

// Store is the planner's view of one store. An unlisted store is down and leaving.
type Store struct {
	NodeID          kv.NodeID
	Zone            string
	IsUp            bool
	IsLeaving       bool // Draining, replaced, or down for longer than the repair delay.
	IsReplaced      bool // Another store has taken its address.
	AcceptsReplicas bool
	AcceptsRepairs  bool // It takes a replica that no other store can take, even if it is draining, faulty or undialable.
	AcceptsLeaders  bool
	EvictsLeaders   bool // The store must hand over the ranges that it leads.
	// IsInMaintenance means that the store may stop at any time, and is expected to return.
	IsInMaintenance bool
	// IsFaulty means that the store's replicas do not count although it is up: it is stalled, is in a crash loop, or
	// acknowledges no entries.
	IsFaulty bool
	// IsProvisional means that the store may be running on an empty directory in place of its predecessor's, whose
	// return would stop it.
	IsProvisional bool
	// UnreachablePeers are the stores that exchange no frames with this one, so it cannot copy a range to them.
	UnreachablePeers []kv.NodeID

	IsSpaceKnown bool   // The store has reported SpareBytes and UsedBytes.
	SpareBytes   int64  // What new replicas may take without endangering writes. It can be negative.
	UsedBytes    uint64 // The disk space of its replicas.

	// LeaderReduction is the fraction of the mean leader score that the store must stay below the others, from 0 to 1.
	LeaderReduction float64
}

// IsReplicating reports whether the store's replicas count toward the replica count.
func (s Store) IsReplicating() bool { return s.IsUp && !s.IsFaulty }

// isDependable reports whether the store replicates, and is not expected to stop.
func (s Store) isDependable() bool { return s.IsReplicating() && !s.IsInMaintenance }

// isLost reports whether the store's replicas need a repair.
func (s Store) isLost() bool { return s.IsLeaving && !s.IsReplicating() }

// Cluster is the input of Plan, which does not modify it.
type Cluster struct {
	Now            time.Time
	ReplicaCount   int
	RangeSizeBytes uint64 // The size at which a range splits.
	Stores         []Store
	Layout         *pb.PlacementLayout
	Ranges         []*directory.Range // In key order.
	InFlight       map[kv.RangeID]Action
	Deferred       map[kv.RangeID]bool // Ranges whose last action failed a moment ago.
	// FailedTargets holds the stores to which recent actions have failed to copy a range. Its repair prefers others.
	FailedTargets map[kv.RangeID][]kv.NodeID
	// HasGap suspends the balancing of replicas while Ranges is incomplete, as after a restart of all nodes: the stores
	// of the missing ranges would seem to have room.
	HasGap bool
	// ScatterSpans suspends cluster-wide balancing. The ranges of each span are balanced among themselves instead,
	// together with those of the spans that overlap it.
	ScatterSpans []*pb.KeySpan

	endedActions []endedAction
}

// Reason is the purpose of an action. Lower values are planned first.
type Reason uint8

// The reasons.
const (
	ReasonRepair  Reason = iota // The range lacks a voter, or has one on a lost store.
	ReasonDrain                 // A voter is on a draining store.
	ReasonConform               // Surplus voters, leftover learners, or voters that violate the zones or the layout.
	ReasonBalance
	ReasonLeader // Only the leader moves.
	reasonNone
)

func (r Reason) String() string {
	return [...]string{"repair", "drain", "conform", "balance", "leader", "none"}[r]
}

// Action takes Range to the given voters and leader.
type Action struct {
	Range  *directory.Range
	Reason Reason
	Voters []kv.NodeID // Ascending.
	Leader kv.NodeID
	Steps  []Step
}

// Step is one membership change. Either id may be 0.
type Step struct{ AddNodeID, RemoveNodeID kv.NodeID }

// subtractNodes returns the elements of a that are not in b.
func subtractNodes(a, b []kv.NodeID) []kv.NodeID {
	return slices.DeleteFunc(slices.Clone(a), func(nodeID kv.NodeID) bool { return slices.Contains(b, nodeID) })
}

// topology describes the stores that are not leaving.
type topology struct {
	replicaCount int
	nodeIDs      []kv.NodeID
	zones        []int // The zone index of each node id; -1 for a store that is leaving or unlisted.
	zoneCount    int
	zoneLimit    int // The most voters of one range in one zone: the lowest value that the stores can satisfy.
}

func newTopology(stores []Store, replicaCount int) *topology {
	t := &topology{replicaCount: replicaCount, zoneLimit: 1}
	zoneIndexes := map[string]int{}
	for _, store := range stores {
		for len(t.zones) <= int(store.NodeID) {
			t.zones = append(t.zones, -1)
		}
		if store.IsLeaving {
			continue
		}
		if _, found := zoneIndexes[store.Zone]; !found {
			zoneIndexes[store.Zone] = len(zoneIndexes)
		}
		t.zones[store.NodeID] = zoneIndexes[store.Zone]
		t.nodeIDs = append(t.nodeIDs, store.NodeID)
	}
	t.zoneCount = len(zoneIndexes)
	for t.zoneLimit < replicaCount && t.countVoterSlots(t.nodeIDs, 1) < replicaCount {
		t.zoneLimit++
	}
	return t
}

func (t *topology) getZone(nodeID kv.NodeID) int {
	if int(nodeID) >= len(t.zones) {
		return -1
	}
	return t.zones[nodeID]
}

// countInZone returns how many of nodeIDs are in the zone of nodeID.
func (t *topology) countInZone(nodeIDs []kv.NodeID, nodeID kv.NodeID) int {
	zone, count := t.getZone(nodeID), 0
	for _, other := range nodeIDs {
		if t.getZone(other) == zone {
			count++
		}
	}
	return count
}

// countVoterSlots returns how many of nodeIDs can be voters of setCount disjoint voter sets under the zone limit.
func (t *topology) countVoterSlots(nodeIDs []kv.NodeID, setCount int) int {
	usedCounts, slotCount := make([]int, t.zoneCount), 0
	for _, nodeID := range nodeIDs {
		if zone := t.getZone(nodeID); zone >= 0 && usedCounts[zone] < setCount*t.zoneLimit {
			usedCounts[zone]++
			slotCount++
		}
	}
	return slotCount
}

// SelectFirstVoters returns replicaCount of stores in as many zones as possible, or nil if there are too few.
func SelectFirstVoters(stores []Store, replicaCount int) []kv.NodeID {
	t := newTopology(
		slices.DeleteFunc(slices.Clone(stores), func(s Store) bool { return !s.AcceptsReplicas }),
		replicaCount,
	)
	var voters []kv.NodeID
	for _, nodeID := range t.nodeIDs {
		if t.countInZone(voters, nodeID) < t.zoneLimit {
			if voters = append(voters, nodeID); len(voters) == replicaCount {
				return voters
			}
		}
	}
	return nil
}
