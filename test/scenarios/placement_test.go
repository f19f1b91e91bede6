package scenarios

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/node"
	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

func formatKeys(keyCount, stride int) (keys []string) {
	for index := range keyCount {
		keys = append(keys, fmt.Sprintf("key%05d", index*stride))
	}
	return keys
}

func TestSteadyLoadMovesFewLeaders(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	scenario.Run(t, testcluster.Config{MetaCount: 1, StoreCount: 3}, func(s *scenario.Scenario) {
		const keyCount, transferRate = 5000, 250
		keys := scenario.ConvertKeys(formatKeys(keyCount, 1))
		s.Require(s.Client.SplitRanges(s.Context, scenario.ConvertKeys(formatKeys(50, keyCount/50))))
		runTransfers := func(duration time.Duration) {
			var transfers sync.WaitGroup
			for range duration * transferRate / time.Second {
				time.Sleep(time.Second / transferRate)
				transfers.Go(func() {
					payer := rand.IntN(keyCount)
					payee := (payer + 1 + rand.IntN(keyCount-1)) % keyCount
					if _, err := s.Client.ExecuteBatch(s.Context, client.AddInt64(keys[payer], -1), client.AddInt64(keys[payee], 1)); err != nil {
						t.Error(err)
					}
				})
			}
			transfers.Wait()
		}
		runTransfers(5 * time.Second)
		electionCount := s.SumMetric("perkv_raft_elections_total", s.ListStores()...)
		runTransfers(15 * time.Second)
		if addedCount := s.SumMetric("perkv_raft_elections_total", s.ListStores()...) - electionCount; addedCount > 2 {
			t.Errorf("leader_change_count=%g in 15 s: expected at most 2", addedCount)
		}
	})
}

func TestLoadIsCountedByCost(t *testing.T) {
	t.Parallel()
	const requestRate, rowCount, largeValueSize = 10, 800, 64 << 10
	largeValue := strings.Repeat("v", largeValueSize)
	for name, c := range map[string]struct {
		sendRequest  func(*scenario.Scenario, *client.Snapshot)
		expectedCost float64
	}{
		"scan": {func(s *scenario.Scenario, snapshot *client.Snapshot) {
			for _, err := range snapshot.ScanRange(s.Context, []byte("key"), []byte("kez"), client.ScanOptions{}) {
				s.Require(err)
			}
		}, rowCount / 8},
		"large read": {func(s *scenario.Scenario, snapshot *client.Snapshot) {
			_, _, err := snapshot.GetValue(s.Context, []byte("large"))
			s.Require(err)
		}, 1 + largeValueSize/4096},
		"large write": {func(s *scenario.Scenario, _ *client.Snapshot) { s.SetValues(largeValue, "large") }, 4 * (1 + largeValueSize/4096)},
	} {
		t.Run(name, func(t *testing.T) {
			scenario.Run(t, testcluster.Config{MetaCount: 1}, func(s *scenario.Scenario) {
				s.SetValues("v", formatKeys(rowCount, 1)...)
				s.SetValues(largeValue, "large")
				time.Sleep(5 * time.Second) // The load of those writes decays.
				for range 4 * requestRate {
					startTime := time.Now()
					snapshot, err := s.Client.OpenSnapshot(s.Context)
					s.Require(err)
					c.sendRequest(s, snapshot)
					snapshot.Close()
					time.Sleep(time.Second/requestRate - time.Since(startTime))
				}
				status, err := s.GetStatus(s.Context)
				s.Require(err)
				if len(status.HottestRanges) != 1 {
					t.Fatalf("hottest_ranges=%v: expected the only range", status.HottestRanges)
				}
				if cost := status.HottestRanges[0].Load / requestRate; cost < 0.6*c.expectedCost || cost > 1.4*c.expectedCost {
					t.Errorf("cost=%.1f for each request: expected about %g", cost, c.expectedCost)
				}
			})
		})
	}
}

func requireZoneProblem(s *scenario.Scenario, text string) {
	s.T.Helper()
	s.WaitForProblem(text)
	if problemCount := s.SumMetric("perkv_meta_zone_problems", s.ListMetaMembers()...); problemCount != 1 {
		s.T.Fatalf("perkv_meta_zone_problems=%g: expected 1", problemCount)
	}
}

func TestStatusListsZonesThatHoldAMajority(t *testing.T) {
	t.Parallel()
	// runWithZones gives each node the zone that zones has for its name when it starts.
	runWithZones := func(t *testing.T, storeCount int, zones map[string]string, script func(*scenario.Scenario)) {
		scenario.Run(t, testcluster.Config{StoreCount: storeCount, ConfigureNode: func(n *testcluster.Node, config *node.Config) {
			config.Zone = zones[n.Name]
		}}, script)
	}
	t.Run("store without a zone", func(t *testing.T) {
		zones := map[string]string{"store0": "a", "store1": "b", "store2": "c"}
		runWithZones(t, 4, zones, func(s *scenario.Scenario) {
			store := s.ListStores()[3]
			requireZoneProblem(s, fmt.Sprintf("[%d], have no zone", s.FindNodeID(store)))
			zones[store.Name] = "a"
			s.RestartNodes(store)
			waitForNoProblems(s)
		})
	})
	t.Run("removal of a zone's last store", func(t *testing.T) {
		runWithZones(t, 4, map[string]string{"store0": "a", "store1": "a", "store2": "b", "store3": "c"}, func(s *scenario.Scenario) {
			waitForNoProblems(s)
			store := s.ListStores()[3]
			nodeID := s.FindNodeID(store)
			s.Require(store.Stop())
			s.Require(s.RemoveNode(s.Context, nodeID))
			requireZoneProblem(s, `zones ["a" "b"] cannot hold replica_count=3`)
		})
	})
	t.Run("two meta members in one zone", func(t *testing.T) {
		zones := map[string]string{"store0": "a", "store1": "b", "store2": "c", "meta0": "a", "meta1": "b", "meta2": "b"}
		runWithZones(t, 3, zones, func(s *scenario.Scenario) {
			requireZoneProblem(s, `meta would not survive the loss of zone "b"`)
			zones["meta2"] = "c"
			s.RestartNodes(s.ListMetaMembers()[2])
			waitForNoProblems(s)
		})
	})
	t.Run("meta members that all had the example's zone", func(t *testing.T) {
		zones := map[string]string{"store0": "a", "store1": "b", "store2": "c", "meta0": "a", "meta1": "a", "meta2": "a"}
		runWithZones(t, 3, zones, func(s *scenario.Scenario) {
			requireZoneProblem(s, `meta would not survive the loss of zone "a"`)
			zones["meta0"], zones["meta1"], zones["meta2"] = "x", "y", "z" // The next leader's own zone changes too.
			s.RestartNodes(s.ListMetaMembers()...)
			waitForNoProblems(s)
			s.Require(retry.WaitUntil(s.Context, func() error {
				status, err := s.GetStatus(s.Context)
				if err == nil && slices.ContainsFunc(status.MetaMembers, func(member *pb.NodeStatus) bool { return member.Zone == "a" }) {
					err = fmt.Errorf("members=%v: expected none in zone a", status.MetaMembers)
				}
				return err
			}))
		})
	})
	t.Run("one zone", func(t *testing.T) {
		zones := map[string]string{"store0": "a", "store1": "a", "store2": "a", "meta0": "a", "meta1": "a", "meta2": "a"}
		runWithZones(t, 3, zones, waitForNoProblems)
	})
}

func TestStatusListsAnOracleThatIsOffTheClocks(t *testing.T) {
	t.Parallel()
	requireOffset := func(s *scenario.Scenario, text string, expected time.Duration) {
		s.WaitForProblem(text)
		offset := time.Duration(s.SumMetric("perkv_meta_oracle_offset_seconds", s.ListMetaMembers()...)) * time.Second
		if (offset - expected).Abs() > 10*time.Second {
			s.T.Fatalf("perkv_meta_oracle_offset_seconds=%s: expected %s", offset, expected)
		}
	}
	t.Run("fast clock of the leader, and its correction", func(t *testing.T) {
		scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
			leader := findMetaLeader(s)
			leader.SetClockOffset(time.Hour)
			s.GetTimestamp()
			requireOffset(s, "ahead of the meta members' clocks", time.Hour)
			leader.SetClockOffset(0)
			time.Sleep(2 * time.Second)
			requireOffset(s, "ahead of the meta members' clocks", time.Hour)
		})
	})
	t.Run("clocks of the followers", func(t *testing.T) {
		scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
			followers := scenario.ExcludeNodes(s.ListMetaMembers(), findMetaLeader(s))
			followers[0].SetClockOffset(time.Hour)
			time.Sleep(2 * time.Second)
			s.WaitForStatus(func(status *pb.GetStatusResponse) bool { return len(status.Problems) == 0 })
			followers[1].SetClockOffset(time.Hour)
			requireOffset(s, "behind the clocks of most meta members", -time.Hour)
		})
	})
}
