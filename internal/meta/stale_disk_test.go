package meta

import (
	"testing"

	pb "github.com/perkv/perkv/proto/perkvpb"
)

func TestOnlyEntriesOfTheSameLeaderProveAWitnessedEntry(t *testing.T) {
	for _, c := range []struct {
		name               string
		termEnd, witnessed *pb.EntryId
		isExpected         bool
	}{
		{"same leader", &pb.EntryId{Term: 7, Index: 20, LeaderNonce: 1}, &pb.EntryId{Term: 7, Index: 20, LeaderNonce: 1}, true},
		{"nothing witnessed", &pb.EntryId{Term: 7, Index: 20}, nil, true},
		{"shorter term", &pb.EntryId{Term: 7, Index: 19, LeaderNonce: 1}, &pb.EntryId{Term: 7, Index: 20, LeaderNonce: 1}, false},
		{"later term", &pb.EntryId{Term: 8, Index: 30, LeaderNonce: 1}, &pb.EntryId{Term: 7, Index: 20, LeaderNonce: 1}, false},
		{"second leader", &pb.EntryId{Term: 7, Index: 30, LeaderNonce: 2}, &pb.EntryId{Term: 7, Index: 20, LeaderNonce: 1}, false},
		{"no applied tick", &pb.EntryId{Term: 7, Index: 30}, &pb.EntryId{Term: 7, Index: 20, LeaderNonce: 1}, false},
		{"no nonces", &pb.EntryId{Term: 7, Index: 30}, &pb.EntryId{Term: 7, Index: 20}, false},
	} {
		holder := probe{ProbeMemberResponse: &pb.ProbeMemberResponse{LastEntry: c.termEnd, TermEnds: []*pb.EntryId{c.termEnd}}}
		if isContained := holder.containsEntry(c.witnessed); isContained != c.isExpected {
			t.Errorf("%s: containsEntry=%t: expected %t", c.name, isContained, c.isExpected)
		}
	}
}
