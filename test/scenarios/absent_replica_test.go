package scenarios

import (
	"fmt"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
)

// crashTwoOfFiveStores returns once the three other stores have fenced the first and the last, which crash together.
func crashTwoOfFiveStores(s *scenario.Scenario) (stores []*testcluster.Node, lastID kv.NodeID) {
	s.SetValues("old", "a", "z")
	stores = s.ListStores()
	lastID = s.FindNodeID(stores[4])
	cutPowerOfNodes(stores[0], stores[4])
	s.SetValues("without two stores", "a", "z")
	time.Sleep(3 * time.Second)
	return stores, lastID
}

// restartBesideAnAbsentStore leaves the last store down, and the first running without its response.
func restartBesideAnAbsentStore(s *scenario.Scenario) (stores []*testcluster.Node, absentID kv.NodeID) {
	stores, absentID = crashTwoOfFiveStores(s)
	s.Require(stores[0].Start())
	s.WaitForProblem(fmt.Sprint("wait for store ", absentID))
	time.Sleep(3 * time.Second) // The store collects its promises.
	s.SetValues("without one store", "a", "z")
	return stores, absentID
}

// The restarted store cannot have lost anything of the new ranges, so it needs no promise of the second absent store for them.
func TestRangesThatSplitBesideTwoAbsentStoresOfFiveServe(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	runWithFiveReplicas(t, func(s *scenario.Scenario) {
		stores, _ := restartBesideAnAbsentStore(s)
		stores[1].Kill()
		s.SetValues("before the splits", "a", "z")
		for _, key := range []string{"m", "y"} { // The second split divides the range that the first has created.
			s.Require(s.SplitRange(s.Context, []byte(key)))
			s.Require(s.WriteValues(s.WithTimeout(10*time.Second), "after the split at "+key, "a", "z"))
		}
		s.RestartNodes(stores[1], stores[4])
	})
}

// The three stores that kept running have every commit.
func TestLostStoreBesideOneRestartOfFiveIsNoIncident(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	runWithFiveReplicas(t, func(s *scenario.Scenario) {
		stores, lostID := crashTwoOfFiveStores(s)
		s.Require(retry.WaitUntil(s.Context, func() error { return declareNodeLost(s, lostID) }))
		restartedID := s.FindNodeID(stores[0])
		s.Require(stores[0].Start())
		s.Require(retry.WaitUntil(s.Context, func() error { return s.TransferLeader(s.Context, []byte("a"), restartedID) }))
		s.Require(stores[4].Start())
		requireIncidentCount(s, 0)
	})
}

// The first store had caught up before its second crash. One or all of the other running stores crash with it.
func TestTwoStoresRestartBesideOneThatOneOfThemStillAwaits(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	for _, crashCount := range []int{2, 4} {
		t.Run(fmt.Sprint("crash_count=", crashCount), func(t *testing.T) {
			runWithFiveReplicas(t, func(s *scenario.Scenario) {
				stores, _ := restartBesideAnAbsentStore(s)
				for range 2 {
					cutPowerOfNodes(stores[:crashCount]...)
					s.RestartNodes(stores[:crashCount]...)
					s.Require(s.WriteValues(s.WithTimeout(10*time.Second), "new", "a"))
					time.Sleep(2 * time.Second) // The first store catches up again.
				}
				s.Require(stores[4].Start())
			})
		})
	}
}

// The first store had caught up before its second crash, and starts twice while the store that crashed with it is down.
func TestSecondStartKeepsTheCaughtUpGroups(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	runWithFiveReplicas(t, func(s *scenario.Scenario) {
		stores, _ := restartBesideAnAbsentStore(s)
		time.Sleep(5 * time.Second)
		cutPowerOfNodes(stores[:2]...)
		s.Require(stores[0].Start())
		time.Sleep(30 * time.Second)
		s.Require(stores[0].Stop())
		s.Require(stores[0].Start())
		s.RestartNodes(stores[1])
		s.Require(s.WriteValues(s.WithTimeout(30*time.Second), "new", "a"))
		s.Require(stores[4].Start())
		s.SetValues("new", "a")
	})
}

// Two lost stores are a write quorum, and may be the only ones that could reveal old disks. One is not.
func TestStartWithoutAWriteQuorumOfLostWitnessesIsReported(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	for lostCount := 1; lostCount <= 2; lostCount++ {
		t.Run(fmt.Sprint("lost_count=", lostCount), func(t *testing.T) {
			scenario.Run(t, testcluster.Config{StoreCount: 4}, func(s *scenario.Scenario) {
				absent := findWitnesses(s)[:2]
				absentIDs := []kv.NodeID{s.FindNodeID(absent[0]), s.FindNodeID(absent[1])}
				cutPowerOfNodes(append(s.ListMetaMembers(), absent...)...)
				s.RestartNodes(s.ListMetaMembers()...)
				s.WaitForProblem(unconfirmedStartProblem)
				for _, nodeID := range absentIDs[:lostCount] {
					s.Require(retry.WaitUntil(s.Context, func() error { return declareNodeLost(s, nodeID) }))
				}
				s.RestartNodes(absent[lostCount:]...)
				s.GetTimestamp()
				s.RestartNodes(absent[:lostCount]...)
				s.Require(s.WaitUntilHealthy(s.Context))
				time.Sleep(2 * time.Second) // The leader delivers its report.
				status, err := s.GetStatus(s.Context)
				s.Require(err)
				if isReported := hasProblem(status, "without the records of the lost witnesses"); isReported != (lostCount == 2) {
					t.Errorf("problems=%q: expected the incident only with lost_count=2", status.Problems)
				}
			})
		})
	}
}
