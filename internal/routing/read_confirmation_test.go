package routing

import (
	"testing"
	"time"

	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

func TestJointMembershipNeedsAttestationsFromBothMajorities(t *testing.T) {
	voters := []*pb.Voter{
		{IsLeader: true, IsIncoming: true, IsOutgoing: true}, {IsIncoming: true}, {IsIncoming: true}, {IsOutgoing: true}, {IsOutgoing: true},
	}
	list := &voterList{quorum: kv.NewQuorum(voters), leaderMask: 1}
	for index := range voters {
		v := &voter{list: list, store: &node{}, nonce: uint64(index)}
		v.store.queries.latency.Store(int64(time.Duration(index+1) * time.Millisecond))
		list.voters = append(list.voters, v)
	}
	requireSelection := func(expectedMask uint64) {
		t.Helper()
		if mask, isReached := list.selectQuorum(); mask != expectedMask || isReached != (expectedMask != 0) {
			t.Errorf("mask=%05b is_reached=%t: expected mask=%05b", mask, isReached, expectedMask)
		}
	}
	requireSelection(0b01011)
	list.voters[3].store.queries.isSuspect.Store(true)
	requireSelection(0b10011)
	list.voters[4].rejectionTime.Store(1)
	requireSelection(0)
}
