package scenarios

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

func TestMetaThatCannotCommitIsReported(t *testing.T) {
	t.Parallel()
	for _, hungCount := range []int{2, 3} {
		t.Run(fmt.Sprint("hung_count=", hungCount), func(t *testing.T) {
			scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
				leader, followers := findMetaRoles(s)
				for _, member := range append(followers, leader)[:hungCount] {
					member.HangSyncs()
					defer member.ResumeSyncs()
				}
				time.Sleep(10 * time.Second)
				for _, member := range s.ListMetaMembers() {
					if member.CheckHealth() == nil {
						t.Errorf("%s is healthy: expected an error", member.Name)
					}
				}
				if gauge := s.SumMetric("perkv_meta_is_leader", s.ListMetaMembers()...); gauge != 0 {
					t.Errorf("perkv_meta_is_leader=%v: expected 0", gauge)
				}
				if status, err := s.GetStatus(s.WithTimeout(5 * time.Second)); err == nil && !hasProblem(status, "no transaction can start") {
					t.Errorf("problems=%q: expected the outage", status.Problems)
				}
			})
		})
	}
}

func TestStalledStoreIsReportedAndRepaired(t *testing.T) {
	t.Parallel()
	runRepairScenario(t, func(s *scenario.Scenario, stores []*testcluster.Node) {
		stalledID := s.FindNodeID(stores[0])
		stores[0].HangSyncs()
		defer stores[0].ResumeSyncs()
		_ = s.WriteValues(s.WithTimeout(5*time.Second), "value", "1", "2", "3", "4", "5", "6", "7") // Only starts the syncs.
		s.RequireDuration(10*time.Second, func() {
			s.WaitForStatus(func(status *pb.GetStatusResponse) bool {
				return status.UnderReplicatedRangeCount > 0 && s.SumMetric("perkv_meta_down_stores", s.ListMetaMembers()...) == 1
			})
		})
		waitForRepair(s, stalledID, sleepOneSecond)
	})
}

// Without a healthy peer, no store reports its disk as slow.
func TestStatusNamesEveryStalledStore(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		s.SetValues("value", "a")
		for _, n := range s.ListStores() {
			n.HangSyncs()
			defer n.ResumeSyncs()
		}
		_ = s.WriteValues(s.WithTimeout(5*time.Second), "value", "a") // Only starts the syncs.
		for _, n := range s.ListStores() {
			s.WaitForProblem(n.Address + " is stalled")
		}
	})
}

func TestFollowersThatReceiveNoEntriesAreReported(t *testing.T) {
	t.Parallel()
	for _, followerCount := range []int{1, 2} {
		t.Run(fmt.Sprint("follower_count=", followerCount), func(t *testing.T) {
			scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
				followers := scenario.ExcludeNodes(s.ListStores(), s.FindLeader("a"))[:followerCount]
				s.Network.SetFilter(func(_, to string, frame simnet.FrameInfo) simnet.Action {
					isTarget := to == followers[0].Name || to == followers[followerCount-1].Name
					return simnet.Action{Drop: isTarget && len(frame.Payload) > 1400}
				})
				_ = s.WriteValues(s.WithTimeout(time.Second), strings.Repeat("v", 3000), "unchecked")
				s.RequireDuration(15*time.Second, func() {
					s.WaitForStatus(func(status *pb.GetStatusResponse) bool {
						return hasProblem(status, followers[0].Address+" acknowledges no entries") &&
							status.UnderReplicatedRangeCount == 1 && int(status.UnavailableRangeCount) == followerCount-1
					})
				})
				s.Network.SetFilter(nil)
				waitForNoProblems(s)
			})
		})
	}
}

// TestBrieflyMissingWitnessesAreNoMetaOutage keeps a quorum of the witnesses away for less than the oracle's bound lasts, and a
// minority for good.
func TestBrieflyMissingWitnessesAreNoMetaOutage(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		s.SetValues("value", "a")
		leader, followers := findMetaRoles(s)
		stores := s.ListStores()
		stores[1].Kill()
		stores[2].Kill()
		followers[0].HangSyncs()
		time.Sleep(300 * time.Millisecond)
		followers[0].ResumeSyncs()
		s.Require(stores[1].Start())
		for range 12 { // A round of calls to the witnesses can last 10 s.
			time.Sleep(time.Second)
			s.GetTimestamp()
			status, err := s.GetStatus(s.Context)
			s.Require(err)
			gauge := s.SumMetric("perkv_meta_is_leader", leader)
			if gauge != 1 || hasProblem(status, "no transaction can start") {
				t.Fatalf("perkv_meta_is_leader=%v, problems=%q: expected no outage of meta", gauge, status.Problems)
			}
		}
		s.Require(stores[2].Start())
	})
}
