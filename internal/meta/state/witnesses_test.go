package state

import (
	"fmt"
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/version"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// newZonedState returns a finalized state with one store for each letter of zones, and their ids.
func newZonedState(zones string) (s State, nodeIDs []kv.NodeID) {
	s = State{&pb.MetaState{Genesis: &pb.Genesis{Settings: &pb.ClusterSettings{ReplicaCount: 3}}}}
	s.ClusterVersion = version.Pair{Active: version.Latest}.Encode()
	for index, zone := range zones {
		nodeIDs = append(nodeIDs, kv.NodeID(index+1))
		s.Nodes = append(s.Nodes, &pb.NodeRecord{NodeId: nodeIDs[index], Zone: string(zone)})
	}
	return s, nodeIDs
}

func TestCommitteeSurvivesTheLossOfAnyZone(t *testing.T) {
	for zones, expected := range map[string]string{
		"a": "a/2", "abc": "abc/2", "aaaaa": "aaaaa/2", "abca": "abca/2", "abcab": "abcab/3", "abcabc": "abcabc/3",
		"abcabcab": "abcabcab/4", "aaaaaaaaaaaa": "aaaaaaaaa/5", "aaaabbbbcccc": "aaabbbccc/5", "aaaaaabbbbbb": "aaaaabbbb/4",
		"aaaaaaaaaabc": "aaaaaaabc/2", "abcdefghijkl": "abcdefghi/5",
	} {
		s, nodeIDs := newZonedState(zones)
		committee, selected := s.SelectCommittee(nodeIDs, func(kv.NodeID) bool { return true }), ""
		for _, nodeID := range committee.NodeIDs {
			selected += s.GetNode(nodeID).Zone
		}
		if selected = fmt.Sprint(selected, "/", committee.Quorum); selected != expected {
			t.Errorf("zones=%s: selected %s, expected %s", zones, selected, expected)
		}
	}
}

func TestCommitteeChangesOnlyWithItsInputs(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 1000 {
		zones, zoneCount := make([]byte, 1+random.IntN(30)), 1+random.IntN(6)
		for index := range zones {
			zones[index] = byte('a' + random.IntN(zoneCount))
		}
		s, nodeIDs := newZonedState(string(zones))
		for range 3 {
			unhealthyMask := random.Uint32() & random.Uint32()
			isHealthy := func(nodeID kv.NodeID) bool { return unhealthyMask>>nodeID&1 == 0 }
			committee := s.SelectCommittee(nodeIDs, isHealthy)
			s.Witnesses = &pb.WitnessSets{NodeIds: committee.NodeIDs, Quorum: committee.Quorum}
			if repeated := s.SelectCommittee(nodeIDs, isHealthy); !repeated.IsEqual(committee) {
				t.Fatalf("zones=%s unhealthy_mask=%b: selected %v after %v, expected no change", zones, unhealthyMask, repeated, committee)
			}
		}
	}
}

func TestUnfinalizedCommitteeHasNoStoredQuorum(t *testing.T) {
	s, nodeIDs := newZonedState("abcabcabcabc")
	s.ClusterVersion = nil
	committee := s.SelectCommittee(nodeIDs, func(kv.NodeID) bool { return true })
	if len(committee.NodeIDs) != MaxWitnessCount || committee.Quorum != 0 || s.GetWriteQuorum(committee) != 2 {
		t.Errorf("committee=%v write_quorum=%d: expected 9 witnesses, quorum=0 and write_quorum=2", committee, s.GetWriteQuorum(committee))
	}
}

// TestEveryReadQuorumIntersectsEveryWriteQuorum also declares stores lost after the write. A read must then include a store that
// has saved the positions, unless all of those are lost.
func TestEveryReadQuorumIntersectsEveryWriteQuorum(t *testing.T) {
	for _, test := range []struct {
		zones  string
		quorum uint32
	}{{"a", 2}, {"ab", 0}, {"abc", 0}, {"aaaaa", 2}, {"abcabc", 3}, {"abcabcabc", 0}, {"abcabcabc", 5}} {
		s, nodeIDs := newZonedState(test.zones)
		s.Witnesses = &pb.WitnessSets{NodeIds: nodeIDs, Quorum: test.quorum}
		selectByMask := func(mask uint) func(kv.NodeID) bool {
			return func(nodeID kv.NodeID) bool { return mask>>(nodeID-1)&1 != 0 }
		}
		var writeMasks []uint
		for mask := range uint(1) << len(nodeIDs) {
			if s.ListMissingWitnesses(slices.DeleteFunc(slices.Clone(nodeIDs), selectByMask(^mask))) == nil {
				writeMasks = append(writeMasks, mask)
			}
		}
		for lostCount := range min(len(nodeIDs), 3) {
			s.LostNodeIds = nodeIDs[:lostCount]
			lostMask := uint(1)<<lostCount - 1
			for readMask := range uint(1) << len(nodeIDs) {
				hasAnswered := selectByMask(readMask)
				if s.ListUnconfirmingWitnesses(nil, hasAnswered, hasAnswered) != nil && !s.HasIntactWitnesses(hasAnswered, hasAnswered) {
					if bits.OnesCount(readMask|lostMask) == len(nodeIDs) {
						t.Fatalf("%+v lost_count=%d: expected the answers of all remaining witnesses to suffice", test, lostCount)
					}
					continue
				}
				for _, writeMask := range writeMasks {
					if writeMask&readMask == 0 && writeMask&^lostMask != 0 {
						t.Fatalf("%+v lost_count=%d: read_mask=%b does not intersect write_mask=%b", test, lostCount, readMask, writeMask)
					}
				}
			}
		}
	}
}
