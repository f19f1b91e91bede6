package placement

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/meta/directory"
	"github.com/perkv/perkv/internal/testutil/testtier"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const (
	defaultRangeSize = 256 << 20
	fullRangeSize    = 200 << 20
)

func TestScatterSpreadsRangesFromThreeStores(t *testing.T) {
	testtier.RequireIntegration(t)
	for _, c := range []struct{ storeCount, zoneCount, rangeCount int }{
		{5, 1, 64}, {14, 1, 500}, {60, 3, 3000}, {60, 5, 3000}, {1000, 3, 6000},
	} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			s := newSimulation(t, c.storeCount, c.zoneCount)
			s.addRanges(c.rangeCount, 0, 1, 2, 3)
			s.ScatterSpans = []*pb.KeySpan{{}}
			s.runUntilStable()
			s.checkBalance(min(c.zoneCount, 3))
			if s.copyCount > 4*c.rangeCount {
				t.Errorf("%d copies for %d ranges, expected at most 4 for each", s.copyCount, c.rangeCount)
			}
			s.ScatterSpans = nil
			if s.runRound() {
				t.Errorf("balancing starts %d actions after the scatter", len(s.InFlight))
			}
		})
	}
}

func TestScatterSpreadsSpanInBalancedCluster(t *testing.T) {
	s := newSimulation(t, 6, 1)
	s.addRanges(60, 0, 1, 2, 3)
	s.addRanges(60, 0, 4, 5, 6)
	s.ScatterSpans = []*pb.KeySpan{{StartKey: encodeKey(60)}}
	s.runUntilStable()
	if moved := slices.IndexFunc(s.Ranges[:60], func(r *directory.Range) bool { return r.Voters[2] != 3 }); moved >= 0 {
		t.Errorf("range %d is outside the span and has moved", moved)
	}
	s.Ranges = s.Ranges[60:]
	s.checkBalance(1)
}

func TestOnlyRangeStaysOutsideLayout(t *testing.T) {
	s := newSimulation(t, 60, 3)
	s.addRanges(1, 0, 1, 2, 3)
	if s.runUntilStable(); s.copyCount != 0 || newPlanner(&s.Cluster).findGroup(s.Ranges[0].Voters) >= 0 {
		t.Errorf("%d copies, voters=%v: expected no move although no group holds them", s.copyCount, s.Ranges[0].Voters)
	}
}

func TestGrowthKeepsBalanceAndPeerBound(t *testing.T) {
	testtier.RequireIntegration(t)
	for _, batchSize := range []int{1, 3, 19} {
		t.Run(fmt.Sprint("batch_size=", batchSize), func(t *testing.T) {
			s := newSimulation(t, 3, 3)
			s.addRanges(900, 0, 1, 2, 3)
			for len(s.Stores) < 60 {
				s.addStores(batchSize, 3)
				s.runUntilStable()
				s.checkVoters(3)
			}
			s.checkBalance(3)
			if _, meanCount := s.countPeers(); meanCount < 5 {
				t.Errorf("stores have %.1f peers on average, expected at least 5 to spread repairs and load", meanCount)
			}
		})
	}
}

func TestAddedStoresAreFilledWithFewCopies(t *testing.T) {
	testtier.RequireIntegration(t)
	for _, c := range []struct{ storeCount, addedCount int }{{60, 3}, {60, 60}, {999, 30}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			s := newSimulation(t, c.storeCount, 3)
			s.addBalancedRanges(20*c.storeCount, fullRangeSize)
			s.addStores(c.addedCount, 3)
			s.runUntilStable()
			s.checkBalance(3)
			if minimum := 3 * len(s.Ranges) * c.addedCount / len(s.Stores); s.copyCount > 3*minimum {
				t.Errorf("%d copies, expected at most 3 times the minimum of %d", s.copyCount, minimum)
			}
		})
	}
}

func TestDrainedStoresEndEmpty(t *testing.T) {
	testtier.RequireIntegration(t)
	for _, c := range []struct{ storeCount, zoneCount, drainedCount int }{
		{5, 1, 2}, {60, 3, 30}, {60, 3, 51}, {999, 3, 90},
	} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			s := newSimulation(t, c.storeCount, c.zoneCount)
			s.addBalancedRanges(20*c.storeCount, fullRangeSize)
			for index := range c.drainedCount {
				s.drainStore(kv.NodeID(index + 1))
			}
			s.runUntilStable()
			s.checkBalance(c.zoneCount)
		})
	}
}

func TestDownStoreIsRepairedOnlyAfterDelay(t *testing.T) {
	testtier.RequireIntegration(t)
	for _, storeCount := range []int{6, 60, 999} {
		t.Run(fmt.Sprint("store_count=", storeCount), func(t *testing.T) {
			s := newSimulation(t, storeCount, 3)
			s.addBalancedRanges(30*storeCount, fullRangeSize)
			s.stopStore(2, false)
			if s.runUntilStable(); s.copyCount != 0 {
				t.Fatalf("%d copies before the repair delay, expected 0", s.copyCount)
			}
			s.stopStore(2, true)
			s.runUntilStable()
			s.checkVoters(3)
			if storeCount > peerLimit {
				s.checkBalance(3)
			}
		})
	}
}

func TestReplacementStoreTakesOverWithOneCopyPerRange(t *testing.T) {
	s := newSimulation(t, 60, 3)
	s.addBalancedRanges(1800, fullRangeSize)
	lostCount := int(s.sumByStore(countReplica)[1])
	s.stopStore(2, true)
	s.addStore(s.Stores[1].Zone)
	s.runUntilStable()
	s.checkBalance(3)
	if s.copyCount > lostCount*3/2 {
		t.Errorf("%d copies for %d lost replicas", s.copyCount, lostCount)
	}
}

func TestLostZoneIsRebuiltAndRefilled(t *testing.T) {
	s := newSimulation(t, 30, 3)
	s.addBalancedRanges(600, fullRangeSize)
	healthy := slices.Clone(s.Stores)
	for nodeID := kv.NodeID(3); nodeID <= 30; nodeID += 3 {
		s.stopStore(nodeID, true)
	}
	s.runUntilStable()
	s.checkBalance(2)
	s.Stores = healthy
	s.runUntilStable()
	s.checkBalance(3)
}

func TestRandomChurnKeepsZonesAndPeerBound(t *testing.T) {
	testtier.RequireIntegration(t)
	for seed := range uint64(6) {
		random, zoneCount := rand.New(rand.NewPCG(seed, 0)), []int{1, 3, 4}[seed%3]
		s := newSimulation(t, 45, zoneCount)
		s.addBalancedRanges(900, 0)
		for range 25 {
			if nodeID := kv.NodeID(1 + random.IntN(len(s.Stores))); random.IntN(2) == 0 {
				s.drainStore(nodeID)
			} else {
				s.addStore(fmt.Sprint("zone", random.IntN(zoneCount)))
			}
			s.runUntilStable()
			s.checkVoters(min(zoneCount, 3))
		}
	}
}

func TestOtherReplicaCountsAreBalanced(t *testing.T) {
	for _, replicaCount := range []int{1, 5} {
		s := newSimulation(t, 30, 3)
		s.ReplicaCount = replicaCount
		s.addRanges(900, 0, 1)
		s.runUntilStable()
		s.checkBalance(min(replicaCount, 3))
	}
}

func TestReplicasAreBalancedBySize(t *testing.T) {
	s := newSimulation(t, 6, 1)
	s.addRanges(200, fullRangeSize, 1, 2, 3)
	s.addRanges(200, fullRangeSize/10, 4, 5, 6)
	s.runUntilStable()
	s.checkSpread(
		"MiB",
		s.sumByStore(func(r *directory.Range, _ kv.NodeID) float64 { return float64(r.SizeBytes >> 20) }),
		0.4,
		0,
	)
	s.checkSpread("replicas", s.sumByStore(countReplica), 0.4, 0)
}

func TestLeadersFollowLoadAndIgnoreNoise(t *testing.T) {
	for _, storeCount := range []int{3, 5, 60} {
		t.Run(fmt.Sprint("store_count=", storeCount), func(t *testing.T) {
			s := newSimulation(t, storeCount, 1)
			s.addBalancedRanges(30*storeCount, 0)
			random := rand.New(rand.NewPCG(1, 0))
			loads := make([]float64, len(s.Ranges))
			for index, entry := range s.Ranges {
				loads[index] = 1000 + 5000/math.Pow(float64(1+random.IntN(30)), 0.9)
				if entry.Leader == 1 {
					loads[index] *= 3
				}
				entry.Load = loads[index]
			}
			for range 10 {
				s.runRound()
			}
			getLoad := func(r *directory.Range, nodeID kv.NodeID) float64 { return countLeader(r, nodeID) * r.Load }
			s.checkSpread("load after 1 s", s.sumByStore(getLoad), 0.35, 0)
			s.runUntilStable()
			s.transferCount = 0
			for range 300 {
				for index, entry := range s.Ranges {
					entry.Load = loads[index] * (0.9 + 0.2*random.Float64())
				}
				s.runRound()
			}
			t.Logf("%d transfers in 30 s of noise", s.transferCount)
			if s.transferCount > len(s.Ranges)/20 || s.copyCount > 0 {
				t.Errorf("10%% noise caused %d transfers and %d copies", s.transferCount, s.copyCount)
			}
		})
	}
}

// Each store samples one request in 32, and averages each half second with the previous estimate.
func TestSamplingNoiseMovesFewLeaders(t *testing.T) {
	for _, storeLoad := range []float64{130, 1500, 20_000} {
		s, random := newSimulation(t, 15, 1), rand.New(rand.NewPCG(1, 0))
		s.addBalancedRanges(900, 0)
		for step := range 60 {
			for _, entry := range s.Ranges {
				entry.Load /= 2
			}
			const sampleWeight = 100
			for range int(storeLoad * 15 / 2 / sampleWeight) {
				s.Ranges[random.IntN(len(s.Ranges))].Load += sampleWeight
			}
			for range 5 {
				if step >= 5 {
					s.runRound()
				}
			}
		}
		t.Logf("store_load=%v: %d transfers in 27 s", storeLoad, s.transferCount)
		if s.transferCount > len(s.Ranges)/10 {
			t.Errorf("store_load=%v: a uniform load caused %d transfers", storeLoad, s.transferCount)
		}
	}
}

func TestUnhealthyStoresReceiveNothing(t *testing.T) {
	s := newSimulation(t, 6, 1)
	s.addRanges(90, 0, 1, 2, 3)
	s.Stores[0].AcceptsLeaders, s.Stores[0].AcceptsReplicas, s.Stores[0].EvictsLeaders = false, false, true
	s.Stores[5].AcceptsLeaders, s.Stores[5].AcceptsReplicas = false, false
	s.runUntilStable()
	if leaders, replicas := s.sumByStore(countLeader), s.sumByStore(countReplica); leaders[0] != 0 || replicas[5] != 0 {
		t.Errorf("leaders=%v replicas=%v: expected no leader on store 1 and no replica on store 6", leaders, replicas)
	}
}

func TestRepairIgnoresZonesIfNoOtherTargetExists(t *testing.T) {
	s := newSimulation(t, 6, 3)
	s.addRanges(1, 0, 1, 2, 3)
	s.stopStore(3, true)
	s.Stores[5].AcceptsReplicas = false
	s.runUntilStable()
	s.checkVoters(2)
}

// Stores 1 to 5 are the voters, and store 6 is the only target.
func TestRepairWithOneTargetReplacesTheWorstVoter(t *testing.T) {
	// In ascending order of severity: draining, draining with a slow disk, stalled, down, replaced.
	leaving := []Store{{IsUp: true, AcceptsRepairs: true}, {IsUp: true}, {IsUp: true, IsFaulty: true}, {}, {IsReplaced: true}}
	for index := 2; index < len(leaving); index++ {
		for _, kept := range leaving[:index] {
			s, worst := newSimulation(t, 6, 1), leaving[index]
			s.ReplicaCount = 5
			s.addRanges(1, 0, 1, 2, 3, 4, 5)
			worst.NodeID, worst.IsLeaving, kept.NodeID, kept.IsLeaving = 4, true, 5, true
			s.Stores[3], s.Stores[4] = worst, kept
			if actions := Plan(&s.Cluster); len(actions) != 1 || !slices.Equal(actions[0].Steps, []Step{{6, 4}}) {
				t.Errorf("worst=%+v, kept=%+v: actions=%+v, expected store 6 to replace store 4", worst, kept, actions)
			}
		}
	}
}

func TestRepairSelectsAFaultyStoreLast(t *testing.T) {
	s := newSimulation(t, 6, 1)
	s.addRanges(1, 0, 1, 2, 3)
	s.stopStore(3, true)
	s.Stores[3] = Store{NodeID: 4, IsUp: true, AcceptsRepairs: true, IsFaulty: true}
	s.Stores[4] = Store{NodeID: 5, IsUp: true, AcceptsRepairs: true, IsLeaving: true}
	for _, targetID := range []kv.NodeID{6, 5, 4} {
		if actions := Plan(&s.Cluster); len(actions) != 1 || !slices.Equal(actions[0].Steps, []Step{{targetID, 3}}) {
			t.Errorf("actions=%+v, expected store %d to replace store 3", actions, targetID)
		}
		s.stopStore(targetID, false)
	}
}

func TestOversizedRangesDelayNoRepairThatFits(t *testing.T) {
	s := newSimulation(t, 4, 1)
	s.addRanges(2*maxSkippedCount, fullRangeSize, 1, 2, 3)
	s.addRanges(1, fullRangeSize/4, 1, 2, 3)
	s.stopStore(3, true)
	s.Stores[3].IsSpaceKnown, s.Stores[3].SpareBytes = true, fullRangeSize/2
	s.runUntilStable()
	if voters := s.Ranges[2*maxSkippedCount].Voters; !slices.Equal(voters, []kv.NodeID{1, 2, 4}) || s.copyCount != 1 {
		t.Errorf("voters=%v copy_count=%d: expected one copy, of the small range to store 4", voters, s.copyCount)
	}
}

func TestSurplusVotersAndLeftoverLearnersAreRemoved(t *testing.T) {
	s := newSimulation(t, 4, 1)
	s.addRanges(1, 0, 1, 2, 3, 4)
	s.addRanges(1, 0, 2, 3, 4)
	s.Ranges[1].Descriptor.Membership.Learners = []kv.ReplicaID{kv.NewReplicaID(4, 1)}
	s.runUntilStable()
	if len(s.Ranges[0].Voters) != 3 || len(s.Ranges[1].Descriptor.Membership.Learners) != 1 {
		t.Fatalf("ranges=%+v, %+v: expected 3 voters, and the recent learner to stay", s.Ranges[0], s.Ranges[1])
	}
	s.Now = s.Now.Add(learnerTimeout)
	if actions := Plan(&s.Cluster); len(actions) != 1 || !slices.Equal(actions[0].Steps, []Step{{RemoveNodeID: 1}}) {
		t.Errorf("actions=%+v, expected the removal of the learner", actions)
	}
}

func TestLimitsHoldAndRepairsComeFirst(t *testing.T) {
	s := newSimulation(t, 5, 1)
	s.addRanges(100, fullRangeSize, 1, 2, 3)
	s.addRanges(100, fullRangeSize, 1, 2)
	s.runRound()
	s.Now = s.Now.Add(simulationRoundDuration)
	var reasons []Reason
	for _, action := range slices.Concat(Plan(&s.Cluster), slices.Collect(maps.Values(s.InFlight))) {
		if action.Reason != ReasonLeader {
			reasons = append(reasons, action.Reason)
		}
	}
	if expected := slices.Repeat([]Reason{ReasonRepair}, 2*copyBudget/largeCopyCost); !slices.Equal(reasons, expected) {
		t.Errorf("copies from one leader have the reasons %v, expected %v", reasons, expected)
	}
}

func BenchmarkPlan(b *testing.B) {
	s := newSimulation(b, 1000, 3)
	s.addBalancedRanges(150_000, fullRangeSize)
	runPlans := func(b *testing.B) {
		for b.Loop() {
			s.Layout = UpdateLayout(s.Layout, s.Stores, s.ReplicaCount)
			Plan(&s.Cluster)
		}
	}
	b.Run("balanced", runPlans)
	s.addStores(200, 3)
	b.Run("layout", func(b *testing.B) {
		for b.Loop() {
			UpdateLayout(s.Layout, s.Stores, s.ReplicaCount)
		}
	})
	b.Run("stores_added", runPlans)
}
