package store

import (
	"testing"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/multiraft"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

func TestSplitOutcomeFollowsFromTheDescriptorOfItsKey(t *testing.T) {
	split, membership := loggedSplit{version: 5, rangeID: 9}, kv.NewMembership(1, 2, 3)
	reduced := membership.CloneVT()
	reduced.Voters = reduced.Voters[1:]
	for descriptor, expected := range map[*pb.RangeDescriptor]multiraft.SplitOutcome{
		{RangeId: 9, Version: 6, Membership: membership}: multiraft.SplitCommitted,
		{RangeId: 8, Version: 6, Membership: membership}: multiraft.SplitVoid,
		{RangeId: 1, Version: 5, Membership: reduced}:    multiraft.SplitVoid,
		{RangeId: 1, Version: 5, Membership: membership}: multiraft.SplitUnknown,
	} {
		if outcome := split.inferOutcome(descriptor, membership.Voters[0]); outcome != expected {
			t.Errorf("descriptor={%v} has outcome=%d: expected %d", descriptor, outcome, expected)
		}
	}
}
