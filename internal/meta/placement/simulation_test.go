package placement

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/meta/directory"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const simulationRoundDuration = 100 * time.Millisecond

// simulation runs Plan against ranges that obey its actions. An action finishes after one to three rounds.
type simulation struct {
	Cluster
	t                        testing.TB
	copyCount, transferCount int
	roundCount               int
}

func newSimulation(t testing.TB, storeCount, zoneCount int) *simulation {
	s := &simulation{t: t, Cluster: Cluster{
		Now: time.Unix(1e9, 0), ReplicaCount: 3, RangeSizeBytes: defaultRangeSize, InFlight: map[kv.RangeID]Action{},
	}}
	s.addStores(storeCount, zoneCount)
	return s
}

func (s *simulation) addStores(storeCount, zoneCount int) {
	for range storeCount {
		s.addStore(fmt.Sprint("zone", len(s.Stores)%zoneCount))
	}
}

func (s *simulation) addStore(zone string) {
	s.Stores = append(s.Stores, Store{
		NodeID: kv.NodeID(len(s.Stores) + 1), Zone: zone, IsUp: true, AcceptsReplicas: true, AcceptsLeaders: true,
	})
}

func (s *simulation) drainStore(nodeID kv.NodeID) {
	s.Stores[nodeID-1] = Store{
		NodeID:        nodeID,
		Zone:          s.Stores[nodeID-1].Zone,
		IsUp:          true,
		IsLeaving:     true,
		EvictsLeaders: true,
	}
}

// stopStore stops a store. Its ranges elect another leader.
func (s *simulation) stopStore(nodeID kv.NodeID, isPastRepairDelay bool) {
	s.Stores[nodeID-1] = Store{NodeID: nodeID, Zone: s.Stores[nodeID-1].Zone, IsLeaving: isPastRepairDelay}
	for _, entry := range s.Ranges {
		if entry.Leader == nodeID {
			entry.Leader = subtractNodes(entry.Voters, []kv.NodeID{nodeID})[0]
		}
	}
}

func encodeKey(index int) []byte {
	if index == 0 {
		return nil
	}
	return binary.BigEndian.AppendUint32(nil, uint32(index))
}

// addRanges appends ranges on voters, led by the first.
func (s *simulation) addRanges(rangeCount int, sizeBytes uint64, voters ...kv.NodeID) {
	membership := kv.NewMembership(voters...)
	for range rangeCount {
		index := len(s.Ranges)
		s.Ranges = append(s.Ranges, &directory.Range{
			Descriptor: &pb.RangeDescriptor{
				RangeId: kv.RangeID(
					index + 1,
				),
				StartKey:   encodeKey(index),
				EndKey:     encodeKey(index + 1),
				Membership: membership,
			},
			Voters: slices.Sorted(
				slices.Values(voters),
			),
			Leader:               voters[0],
			SizeBytes:            sizeBytes,
			MembershipChangeTime: s.Now,
		})
	}
}

// addBalancedRanges gives each group of the layout the same number of ranges, and balances the result.
func (s *simulation) addBalancedRanges(rangeCount int, sizeBytes uint64) {
	s.Layout = UpdateLayout(s.Layout, s.Stores, s.ReplicaCount)
	groups := newPlanner(&s.Cluster).groups
	for index := range rangeCount {
		var stores []Store
		for _, nodeID := range groups[index%len(groups)] {
			stores = append(stores, s.Stores[nodeID-1])
		}
		voters := SelectFirstVoters(stores, s.ReplicaCount)
		leaderIndex := index / len(groups) % len(voters)
		s.addRanges(1, sizeBytes, slices.Concat(voters[leaderIndex:], voters[:leaderIndex])...)
	}
	s.runUntilStable()
	s.copyCount, s.transferCount, s.roundCount = 0, 0, 0
}

// runRound finishes the actions that are due and starts new ones. It reports whether any action is in flight.
func (s *simulation) runRound() bool {
	s.Now, s.roundCount = s.Now.Add(simulationRoundDuration), s.roundCount+1
	for _, rangeID := range slices.Sorted(maps.Keys(s.InFlight)) {
		if (int(rangeID)+s.roundCount)%3 == 0 {
			s.finishAction(s.InFlight[rangeID])
			delete(s.InFlight, rangeID)
		}
	}
	s.Layout = UpdateLayout(s.Layout, s.Stores, s.ReplicaCount)
	for _, action := range Plan(&s.Cluster) {
		rangeID := action.Range.Descriptor.RangeId
		if _, found := s.InFlight[rangeID]; found {
			s.t.Fatalf("range_id=%d has two actions in flight", rangeID)
		}
		s.InFlight[rangeID] = action
	}
	return len(s.InFlight) > 0
}

func (s *simulation) finishAction(action Action) {
	entry := s.Ranges[action.Range.Descriptor.RangeId-1]
	voters := slices.Clone(entry.Voters)
	for _, step := range action.Steps {
		if step.AddNodeID != 0 {
			if store := s.Stores[step.AddNodeID-1]; !store.AcceptsReplicas {
				s.t.Fatalf("action adds a replica on store %+v", store)
			}
			voters, s.copyCount = append(voters, step.AddNodeID), s.copyCount+1
		}
		if voters = subtractNodes(
			voters,
			[]kv.NodeID{step.RemoveNodeID},
		); len(
			voters,
		) < min(
			len(entry.Voters),
			s.ReplicaCount,
		) {
			s.t.Fatalf("steps %v reduce voters %v", action.Steps, entry.Voters)
		}
	}
	if slices.Sort(voters); !slices.Equal(voters, action.Voters) || !slices.Contains(voters, action.Leader) {
		s.t.Fatalf("steps lead to voters %v, expected %v with leader %d", voters, action.Voters, action.Leader)
	}
	if entry.Leader != action.Leader {
		entry.PreviousLeader = entry.Leader
		entry.Leader, entry.LeaderChangeTime, s.transferCount = action.Leader, s.Now, s.transferCount+1
	}
	entry.Voters, entry.Descriptor.Membership = voters, kv.NewMembership(voters...)
}

// runUntilStable runs rounds until none starts an action, even after the leader cooldown.
func (s *simulation) runUntilStable() {
	s.t.Helper()
	for limit := s.roundCount + 5000; s.roundCount < limit; {
		if !s.runRound() {
			if s.Now = s.Now.Add(leaderCooldown); !s.runRound() {
				return
			}
		}
	}
	s.t.Fatalf("no convergence: %d actions are in flight after %d rounds", len(s.InFlight), s.roundCount)
}

// sumByStore returns, for each store that is not leaving, the sum of getWeight over the ranges that include it.
func (s *simulation) sumByStore(getWeight func(*directory.Range, kv.NodeID) float64) (sums []float64) {
	byNode := make([]float64, len(s.Stores)+1)
	for _, entry := range s.Ranges {
		for _, nodeID := range entry.Voters {
			byNode[nodeID] += getWeight(entry, nodeID)
		}
	}
	for _, store := range s.Stores {
		if !store.IsLeaving {
			sums = append(sums, byNode[store.NodeID])
		}
	}
	return sums
}

func countReplica(*directory.Range, kv.NodeID) float64 { return 1 }

func countLeader(entry *directory.Range, nodeID kv.NodeID) float64 {
	if entry.Leader == nodeID {
		return 1
	}
	return 0
}

// checkSpread fails unless each value is within fraction of the mean, plus slack.
func (s *simulation) checkSpread(name string, values []float64, fraction, slack float64) {
	s.t.Helper()
	mean := 0.0
	for _, value := range values {
		mean += value / float64(len(values))
	}
	s.t.Logf("%s: min=%.0f mean=%.1f max=%.0f", name, slices.Min(values), mean, slices.Max(values))
	if max(mean-slices.Min(values), slices.Max(values)-mean) > fraction*mean+slack {
		s.t.Errorf("%s: expected each store within %.0f%% + %.0f of the mean", name, 100*fraction, slack)
	}
}

// checkVoters fails unless every range has ReplicaCount voters on remaining stores, in zoneCount zones, and every
// store has at most peerLimit peers.
func (s *simulation) checkVoters(zoneCount int) {
	s.t.Helper()
	for _, entry := range s.Ranges {
		zones := map[string]bool{}
		for _, nodeID := range entry.Voters {
			if s.Stores[nodeID-1].IsLeaving {
				s.t.Fatalf("voters %v include the leaving store %d", entry.Voters, nodeID)
			}
			zones[s.Stores[nodeID-1].Zone] = true
		}
		if len(entry.Voters) != s.ReplicaCount || len(zones) != zoneCount {
			s.t.Fatalf(
				"voters %v are in %d zones, expected %d in %d",
				entry.Voters,
				len(zones),
				s.ReplicaCount,
				zoneCount,
			)
		}
	}
	peerCount, meanCount := s.countPeers()
	s.t.Logf("rounds=%d copies=%d transfers=%d max_peers=%d mean_peers=%.1f",
		s.roundCount, s.copyCount, s.transferCount, peerCount, meanCount)
	if peerCount > peerLimit {
		s.t.Errorf("a store has %d peers, expected at most %d", peerCount, peerLimit)
	}
}

// checkBalance runs checkVoters, and checks the numbers of replicas and leaders.
func (s *simulation) checkBalance(zoneCount int) {
	s.t.Helper()
	s.checkVoters(zoneCount)
	s.checkSpread("replicas", s.sumByStore(countReplica), 0.1, 2)
	s.checkSpread("leaders", s.sumByStore(countLeader), 0.1, 2)
}

// countPeers returns the highest and the mean number of stores with which a store shares ranges.
func (s *simulation) countPeers() (maxCount int, meanCount float64) {
	peers := map[kv.NodeID][]kv.NodeID{}
	for _, entry := range s.Ranges {
		for _, nodeID := range entry.Voters {
			peers[nodeID] = append(peers[nodeID], subtractNodes(entry.Voters, append(peers[nodeID], nodeID))...)
		}
	}
	for _, nodeIDs := range peers {
		maxCount, meanCount = max(maxCount, len(nodeIDs)), meanCount+float64(len(nodeIDs))/float64(len(peers))
	}
	return maxCount, meanCount
}
