package scenarios

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

func limitLinksTo(s *scenario.Scenario, store *testcluster.Node, bytesPerSecond int) {
	for _, peer := range scenario.ExcludeNodes(s.ListStores(), store) {
		s.Network.SetLink(peer.Name, store.Name, simnet.Link{Latency: time.Millisecond, BytesPerSecond: bytesPerSecond})
	}
}

func TestFollowerCatchesUpOnEntriesThatTakeSecondsToArrive(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	const entryCount, entrySize, bytesPerSecond = 6, 1 << 20, 256 << 10
	for name, isRestarted := range map[string]bool{"running": false, "restarted": true} {
		t.Run(name, func(t *testing.T) {
			scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
				leader := s.FindLeader("a")
				follower := scenario.ExcludeNodes(s.ListStores(), leader)[0]
				limitLinksTo(s, follower, bytesPerSecond)
				if isRestarted {
					follower.Kill()
				}
				value, random := make([]byte, entrySize), rand.NewChaCha8([32]byte{})
				for index := range entryCount {
					_, _ = random.Read(value) // It never fails.
					s.SetValues(string(value), fmt.Sprint("key", index))
				}
				s.Require(follower.Start())
				s.Require(s.CheckAllRanges(s.WithTimeout(2 * entryCount * entrySize / bytesPerSecond * time.Second)))
			})
		})
	}
}

func TestLargeValueCommitsWhenEveryLinkBetweenStoresIsSlow(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	for valueSize, bytesPerSecond := range map[int]int{1 << 20: 256 << 10, 4 << 20: 2_500_000} {
		t.Run(fmt.Sprint("value_size=", valueSize), func(t *testing.T) {
			scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
				for _, store := range s.ListStores() {
					limitLinksTo(s, store, bytesPerSecond)
				}
				value := make([]byte, valueSize)
				_, _ = rand.NewChaCha8([32]byte{}).Read(value) // It never fails.
				s.Require(s.WriteValues(s.WithTimeout(time.Minute), string(value), "a"))
			})
		})
	}
}

func TestLargeValueCommitsOverASlowLinkWhileAVoterIsDown(t *testing.T) {
	t.Parallel()
	const valueSize, bytesPerSecond = 1 << 20, 256 << 10
	for _, storeCount := range []int{3, 5} {
		t.Run(fmt.Sprint("store_count=", storeCount), func(t *testing.T) {
			scenario.Run(t, testcluster.Config{StoreCount: storeCount}, func(s *scenario.Scenario) {
				downStore := s.FindLeader("a")
				downStore.Kill()
				s.SetValues("value", "a")
				leader := s.FindLeader("a")
				for _, store := range s.ListStores() {
					limitLinksTo(s, store, bytesPerSecond)
				}
				value := make([]byte, valueSize)
				_, _ = rand.NewChaCha8([32]byte{}).Read(value) // It never fails.
				electionCount := s.SumMetric("perkv_raft_election_timeouts_total", leader)
				s.Require(s.WriteValues(s.WithTimeout(3*valueSize/bytesPerSecond*time.Second), string(value), "a"))
				if count := s.SumMetric("perkv_raft_election_timeouts_total", leader); count != electionCount {
					t.Errorf("the leader has %v election timeouts: expected %v", count, electionCount)
				}
				s.Require(downStore.Start())
			})
		})
	}
}

func TestReplicasAreCopiedOverASlowLink(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	const bytesPerSecond = 250_000
	for valueSize, rangeCount := range map[int]int{1 << 20: 6, 4 << 20: 1} {
		t.Run(fmt.Sprint("value_size=", valueSize), func(t *testing.T) {
			scenario.Run(t, testcluster.Config{MetaCount: 1, StoreCount: 4}, func(s *scenario.Scenario) {
				s.SetValues("value", "a")
				voters := s.ListReplicaStores("a")
				target := scenario.ExcludeNodes(s.ListStores(), voters...)[0]
				s.Require(target.Stop())
				s.WaitForProblem(target.Address + " is down")
				value := make([]byte, valueSize)
				_, _ = rand.NewChaCha8([32]byte{}).Read(value) // It never fails.
				for rangeIndex := range rangeCount {
					s.SplitRanges(fmt.Sprint("key", rangeIndex))
					s.SetValues(string(value), fmt.Sprint("key", rangeIndex))
				}
				limitLinksTo(s, target, bytesPerSecond)
				s.Require(target.Start())
				lostID := s.FindNodeID(voters[0])
				voters[0].Kill()
				s.WaitForStatus(func(*pb.GetStatusResponse) bool { return s.RemoveNode(s.Context, lostID) == nil })
				s.RequireDuration(2*time.Duration(rangeCount*valueSize)*time.Second/bytesPerSecond, func() {
					waitForRepair(s, lostID, sleepOneSecond)
				})
			})
		})
	}
}
