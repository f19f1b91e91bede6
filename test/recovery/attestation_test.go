package recovery

import (
	"slices"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// The survivor has the new epoch and has not retired its replica. A client that lacks the epoch could still reach the lost leader.
func TestSurvivorAttestsNoTermOfAFencedLeader(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		survivor, lost := writeTwoRanges(s)
		moveLeaders(s, lost[0], "a")
		request := &pb.GetRequest{ReadTs: s.GetTimestamp(), Keys: [][]byte{[]byte("a")}, VoterListId: kv.UnknownVoterListID}
		response, survivorID := &pb.GetResponse{}, s.FindNodeID(survivor)
		s.Require(s.CallNode(s.Context, lost[0], transport.MethodGet, request, response))
		list := response.VoterList
		voter := list.Voters[slices.IndexFunc(list.Voters, func(v *pb.Voter) bool { return kv.GetNodeID(v.ReplicaId) == survivorID })]
		time.Sleep(replicationDelay) // The survivor learns of the term.

		ranges := s.OpenRangeRecovery()
		plan, err := ranges.CreatePlan(s.Context, destroyDisks(s, lost...))
		s.Require(err)
		s.Network.SetFilter(func(_, _ string, frame simnet.FrameInfo) simnet.Action {
			return simnet.Action{Drop: frame.Method == transport.MethodRebuildRanges}
		})
		_, _ = ranges.ApplyPlan(s.WithTimeout(5*time.Second), plan, s.LogStep) // It times out after it has raised the epoch.
		for epoch, expectedCount := range map[uint32]int{list.StoreEpoch: 1, list.StoreEpoch + 1: 0} {
			attestation := &pb.AttestRangeTermsResponse{}
			s.Require(s.CallNode(s.Context, survivor, transport.MethodAttestRangeTerms, &pb.AttestRangeTermsRequest{
				RangeIds: []uint64{list.Route.Range.RangeId}, ReplicaIds: []uint64{voter.ReplicaId}, Nonces: []uint64{voter.Nonce},
				Terms: []uint64{list.Route.Term}, StoreEpoch: epoch,
			}, attestation))
			if len(attestation.RejectedIndexes) != expectedCount {
				t.Errorf("store_epoch=%d has rejected_indexes=%v: expected %d rejections", epoch, attestation.RejectedIndexes, expectedCount)
			}
		}
		s.Network.SetFilter(nil)
		_, err = ranges.ApplyPlan(s.Context, plan, s.LogStep)
		s.Require(err)
		startNodes(s, lost...)
	})
}
