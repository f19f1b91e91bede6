package recovery

import (
	"fmt"
	"strings"
	"testing"

	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// In these tests the stores 1 and 2 survive, and 7, 8 and 9 are lost.
var deadVoters, liveVoters = kv.NewMembership(1, 2, 7, 8, 9), kv.NewMembership(1, 2, 7)

// newReplica takes a span such as "a-m".
func newReplica(rangeID kv.RangeID, span string, version uint64, membership *pb.Membership, term, index uint64) *pb.ReplicaSummary {
	startKey, endKey, _ := strings.Cut(span, "-")
	descriptor := &pb.RangeDescriptor{RangeId: rangeID, StartKey: []byte(startKey), EndKey: []byte(endKey), Version: version, Membership: membership}
	return &pb.ReplicaSummary{Range: descriptor, LastEntry: &pb.EntryId{Term: term, Index: index}}
}

// newLaterMembership returns a successor of liveVoters that has only voter.
func newLaterMembership(voter kv.ReplicaID) *pb.Membership {
	return &pb.Membership{Voters: []kv.ReplicaID{voter}, Version: liveVoters.Version + 1, NextReplicaNumber: liveVoters.NextReplicaNumber}
}

// newUnappliedSplit returns the halves into which the log of range 1 splits it at "m".
func newUnappliedSplit(membership *pb.Membership, term, index uint64) []*pb.ReplicaSummary {
	child := newReplica(2, "m-", 2, deadVoters, 6, 15)
	child.ParentRangeId = 1
	return []*pb.ReplicaSummary{newReplica(1, "-m", 2, membership, term, index), child}
}

func TestSelectedRangesTileTheKeysOfNoLiveRange(t *testing.T) {
	type replicas = []*pb.ReplicaSummary
	for name, test := range map[string]struct {
		first, second replicas
		secondLogs    []*pb.LogSummary
		directory     []*pb.RangeStatus
		expected      string // Each range as span:source@store, and then the retired ids.
	}{
		"the later term wins over the longer log": {
			first: replicas{newReplica(1, "-", 1, deadVoters, 6, 90)}, second: replicas{newReplica(1, "-", 1, deadVoters, 7, 20)},
			expected: "-:1@2 [1]",
		},
		"the best log has yet to learn that its split is committed": {
			first:    replicas{newReplica(1, "-", 1, deadVoters, 6, 90)},
			second:   replicas{newReplica(1, "-m", 2, deadVoters, 6, 20), newReplica(2, "m-", 2, deadVoters, 6, 11)},
			expected: "-m:1@1 m-:2@2 [1 2]",
		},
		"the best log of a range precedes the split that creates its replica": {
			first:    newUnappliedSplit(deadVoters, 6, 20),
			second:   replicas{newReplica(1, "-m", 2, deadVoters, 6, 30), newReplica(2, "m-", 2, deadVoters, 6, 11)},
			expected: "-m:1@2 m-:2@1 [1 2]",
		},
		"that split is in a live range": {first: newUnappliedSplit(liveVoters, 6, 20), expected: "CODE_UNAVAILABLE"},
		"a live range divides an outdated replica": {
			first: replicas{newReplica(1, "-", 1, deadVoters, 6, 20)}, second: replicas{newReplica(2, "f-m", 3, liveVoters, 6, 11)},
			expected: "-f:1@1 m-:1@1 [1]",
		},
		"an outdated replica is the last copy of a range that has split off": {
			first: replicas{newReplica(1, "-", 1, deadVoters, 6, 20)}, second: replicas{newReplica(1, "-m", 2, deadVoters, 6, 30)},
			expected: "-m:1@2 m-:1@1 [1]",
		},
		"keys without a replica get empty ranges": {
			first: replicas{newReplica(2, "f-m", 3, liveVoters, 6, 11)}, secondLogs: []*pb.LogSummary{{RangeId: 3, ReplicaId: kv.NewReplicaID(1, 2)}},
			expected: "-f:0@1 m-:0@1 [3]",
		},
		"a removed voter is no part of a majority": {
			first: replicas{newReplica(1, "-", 1, liveVoters, 6, 20)}, secondLogs: []*pb.LogSummary{{RangeId: 1, Tombstone: liveVoters.Voters[1]}},
			expected: "-:1@1 [1]",
		},
		"the last copy is in an excluded replica of a live range": {
			first:    replicas{newReplica(1, "-", 1, liveVoters, 6, 20)},
			second:   replicas{newReplica(1, "-m", 2, newLaterMembership(liveVoters.Voters[1]), 6, 30)},
			expected: "m-:1@1 excluded=1@1 []",
		},
		"excluded replicas are a majority of a former membership": {
			first: replicas{newReplica(1, "-", 1, liveVoters, 6, 20)}, second: replicas{newReplica(1, "-", 1, liveVoters, 6, 30)},
			directory: []*pb.RangeStatus{{Route: &pb.RangeRoute{Range: newReplica(1, "-", 1, newLaterMembership(liveVoters.Voters[2]), 0, 0).Range}}},
			expected:  "-:1@2 [1]",
		},
		"the last copy is in a live range that has yet to split": {
			first: replicas{newReplica(1, "-", 1, liveVoters, 6, 20)}, second: replicas{newReplica(1, "-m", 2, liveVoters, 6, 30)},
			expected: "CODE_UNAVAILABLE",
		},
	} {
		stores := []*pb.InspectStoreResponse{
			{Store: &pb.NodeRecord{NodeId: 1}, Replicas: test.first}, {Store: &pb.NodeRecord{NodeId: 2}, Replicas: test.second, Logs: test.secondLogs},
		}
		for _, store := range stores {
			for _, replica := range store.Replicas {
				replica.ReplicaId = kv.FindReplica(replica.Range.Membership, store.Store.NodeId)
			}
		}
		surviving := newSurvivors(stores, test.directory)
		ranges, excluded, err := surviving.selectRanges()
		var parts []string
		for _, planned := range ranges {
			parts = append(parts, fmt.Sprintf("%s-%s:%d@%d", planned.StartKey, planned.EndKey, planned.SourceRangeID, planned.StoreID))
		}
		for _, replica := range excluded {
			parts = append(parts, fmt.Sprintf("excluded=%d@%d", replica.RangeID, kv.GetNodeID(replica.ReplicaID)))
		}
		actual := strings.Join(append(parts, fmt.Sprint(surviving.listRetiredRanges())), " ")
		if err != nil {
			actual = kv.ConvertError(err).Code.String()
		}
		if actual != test.expected {
			t.Errorf("%s: result is %q: expected %q", name, actual, test.expected)
		}
	}
}
