package scenarios

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/admin"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/node"
	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

func changeSetting(s *scenario.Scenario, change *pb.ClusterSettings) error {
	_, err := (&admin.Session{Connection: s.Admin}).ChangeSetting(s.Context, change)
	return err
}

func requireRejection(s *scenario.Scenario, err error, fragment string) {
	s.T.Helper()
	if !kv.HasCode(err, pb.Code_CODE_INVALID_ARGUMENT) || !strings.Contains(err.Error(), fragment) {
		s.T.Fatalf("error is %v: expected a rejection with %q", err, fragment)
	}
}

// newZonedConfig returns a cluster with one store for each letter of zones, which is its zone.
func newZonedConfig(zones string) testcluster.Config {
	return testcluster.Config{StoreCount: len(zones), ConfigureNode: func(n *testcluster.Node, config *node.Config) {
		var index int
		if _, err := fmt.Sscanf(n.Name, "store%d", &index); err == nil {
			config.Zone = zones[index : index+1]
		}
	}}
}

// startWriter writes keys until the returned function is called. Every transaction must commit within the failover bound.
func startWriter(s *scenario.Scenario, keys ...string) (stopWriter func()) {
	ctx, cancel := context.WithCancel(s.Context)
	var writer sync.WaitGroup
	writer.Go(func() {
		for retry.Sleep(ctx, 50*time.Millisecond) == nil {
			writeContext, cancelWrite := context.WithTimeout(s.Context, scenario.FailoverBound)
			if err := s.WriteValues(writeContext, time.Now().String(), keys...); err != nil {
				s.T.Errorf("write: %v", err)
			}
			cancelWrite()
		}
	})
	return func() {
		cancel()
		writer.Wait()
	}
}

// waitForVoterCount waits until every range has voterCount voters and no learner. No range may have fewer than 3 meanwhile.
func waitForVoterCount(s *scenario.Scenario, voterCount int) (routes []*pb.RangeRoute) {
	s.T.Helper()
	s.Require(retry.WaitUntil(s.Context, func() (err error) {
		routes, err = s.ListRanges(s.Context)
		for _, route := range routes {
			if len(route.Range.Membership.Voters) < 3 {
				s.T.Errorf("range is {%v}: expected at least 3 voters", route.Range)
			}
			if len(route.Range.Membership.Voters) != voterCount || len(route.Nodes) != voterCount {
				err = fmt.Errorf("range is {%v}: expected %d voters", route.Range, voterCount)
			}
		}
		return err
	}))
	return routes
}

func TestReplicaCountGoesFromThreeToFiveAndBackUnderLoad(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	scenario.Run(t, newZonedConfig("aaabbcc"), func(s *scenario.Scenario) {
		keys := []string{"a", "b", "c", "d", "e", "f", "g", "h"}
		s.SplitRanges(keys...)
		defer startWriter(s, keys...)()
		zones := map[kv.NodeID]string{}
		for _, store := range s.WaitForStatus(func(*pb.GetStatusResponse) bool { return true }).Stores {
			zones[store.NodeId] = store.Zone
		}
		for _, replicaCount := range []int{5, 3} {
			s.Require(changeSetting(s, &pb.ClusterSettings{ReplicaCount: uint32(replicaCount)}))
			if status, err := s.GetStatus(s.Context); err != nil || status.GrowingRangeCount+status.ShrinkingRangeCount == 0 {
				s.T.Errorf("status is {%v}, error is %v: expected ranges that gain or lose voters", status, err)
			}
			routes := waitForVoterCount(s, replicaCount)
			for _, route := range routes {
				voterCounts := map[string]int{}
				for _, voter := range route.Nodes {
					if voterCounts[zones[voter.NodeId]]++; voterCounts[zones[voter.NodeId]] > replicaCount/2 {
						s.T.Errorf("range is {%v}, zones are %v: expected no majority in one zone", route.Range, zones)
					}
				}
			}
			// The stores enforce the new count too.
			time.Sleep(time.Second)
			route := waitForVoterCount(s, replicaCount)[1]
			requireRejection(s, s.MoveReplica(s.Context, route.Range.StartKey, route.Nodes[0].NodeId, 0), fmt.Sprint("at least ", replicaCount))
		}
		s.WaitForStatus(func(status *pb.GetStatusResponse) bool {
			replicaCount := uint32(0)
			for _, store := range status.Stores {
				replicaCount += store.Statistics.ReplicaCount
			}
			return len(status.Problems) == 0 && status.ShrinkingRangeCount == 0 && replicaCount == 3*status.RangeCount
		})
	})
}

func TestLowerReplicaCountRemovesTheVotersThatAreDownOrInMaintenance(t *testing.T) {
	t.Parallel()
	config := testcluster.Config{StoreCount: 5, Settings: &pb.ClusterSettings{ReplicaCount: 5, StoreRepairDelayMs: 3_600_000}}
	scenario.Run(t, config, func(s *scenario.Scenario) {
		s.SplitRanges("b", "c", "d")
		s.SetValues("value", "a", "b", "c", "d")
		down, maintained := s.ListStores()[0], s.ListStores()[1]
		s.Require(maintainNode(s, maintained, time.Hour))
		down.Kill()
		s.WaitForProblem("is down")
		s.Require(changeSetting(s, &pb.ClusterSettings{ReplicaCount: 3}))
		for _, route := range waitForVoterCount(s, 3) {
			if slices.ContainsFunc(route.Nodes, func(n *pb.NodeAddress) bool { return n.Address == down.Address || n.Address == maintained.Address }) {
				s.T.Errorf("route is {%v}: expected no voter on %s or %s", route, down.Name, maintained.Name)
			}
		}
	})
}

func TestUnsafeSettingIsRejected(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	scenario.Run(t, newZonedConfig("aaabc"), func(s *scenario.Scenario) {
		s.SetValues(strings.Repeat("v", 2<<20), "a", "b", "c", "d", "e")
		s.Require(retry.WaitUntil(s.Context, func() error {
			response := &pb.ListRangesResponse{}
			err := s.Admin.Meta.Call(s.Context, transport.MethodListRanges, &pb.ListRangesRequest{}, response)
			if err == nil && response.Ranges[0].SizeBytes < 9<<20 {
				err = fmt.Errorf("range has size_bytes=%d", response.Ranges[0].SizeBytes)
			}
			return err
		}))
		initial := s.WaitForStatus(func(*pb.GetStatusResponse) bool { return true }).Settings
		for fragment, change := range map[string]*pb.ClusterSettings{
			"expected 1 to 7":          {ReplicaCount: 8},
			"the cluster has 5":        {ReplicaCount: 7},
			"the loss of one zone":     {ReplicaCount: 5},
			"the loss of one store":    {ReplicaCount: 2},
			"ranges never merge":       {RangeSizeBytes: 1 << 10},
			"fail running transaction": {GcRetentionMs: 10},
			"expected at most":         {StoreRepairDelayMs: 1 << 50},
			"exactly one":              {GcRetentionMs: 5000, StoreRepairDelayMs: 5000},
		} {
			requireRejection(s, changeSetting(s, change), fragment)
		}
		scenario.ExcludeNodes(s.ListStores(), s.ListReplicaStores("a")...)[0].Kill()
		status := s.WaitForStatus(func(status *pb.GetStatusResponse) bool {
			return slices.ContainsFunc(status.Stores, func(store *pb.NodeStatus) bool { return !store.IsLive })
		})
		requireRejection(s, changeSetting(s, &pb.ClusterSettings{ReplicaCount: 5}), "only 4 are up")
		if !status.Settings.EqualVT(initial) {
			s.T.Errorf("settings are {%v}: expected {%v}", status.Settings, initial)
		}
	})
}

func TestConcurrentAndDelayedSettingChangesSurviveAPowerLoss(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		requestTS, err := s.Admin.Meta.GetTimestamp(s.Context)
		s.Require(err)
		var callers sync.WaitGroup
		for _, change := range []*pb.ClusterSettings{
			{RangeSizeBytes: 1 << 30}, {GcRetentionMs: 70_000}, {OutcomeRetentionMs: 80_000}, {StoreRepairDelayMs: 90_000},
		} {
			callers.Go(func() {
				if err := changeSetting(s, change); err != nil {
					s.T.Errorf("change {%v}: %v", change, err)
				}
			})
		}
		callers.Wait()
		s.RestartNodes(s.ListNodes()...)
		delayed := &pb.ChangeSettingRequest{Change: &pb.ClusterSettings{GcRetentionMs: 5000}, RequestTs: requestTS}
		actual := &pb.ClusterSettings{}
		s.Require(s.Admin.Meta.Call(s.Context, transport.MethodChangeSetting, delayed, actual))
		expected := &pb.ClusterSettings{
			ReplicaCount: 3, RangeSizeBytes: 1 << 30, GcRetentionMs: 70_000, OutcomeRetentionMs: 80_000, StoreRepairDelayMs: 90_000,
		}
		if !actual.EqualVT(expected) {
			s.T.Errorf("settings are {%v}: expected {%v}", actual, expected)
		}
	})
}

func TestLowerRangeSizeSplitsAnIdleRangeAndLowerRepairDelayStartsARepair(t *testing.T) {
	t.Parallel()
	config := testcluster.Config{StoreCount: 4, Settings: &pb.ClusterSettings{StoreRepairDelayMs: 3_600_000}}
	scenario.Run(t, config, func(s *scenario.Scenario) {
		s.SetValues(strings.Repeat("v", 64<<10), strings.Split("abcdefghijklmnop", "")...)
		time.Sleep(3 * time.Second) // The leader estimates the size under the former setting.
		s.Require(changeSetting(s, &pb.ClusterSettings{RangeSizeBytes: 256 << 10}))
		s.WaitForStatus(func(status *pb.GetStatusResponse) bool { return status.RangeCount >= 4 })

		s.FindLeader("a").Kill()
		s.WaitForStatus(func(status *pb.GetStatusResponse) bool { return status.UnderReplicatedRangeCount > 0 })
		s.Require(changeSetting(s, &pb.ClusterSettings{StoreRepairDelayMs: 3000}))
		s.WaitForStatus(func(status *pb.GetStatusResponse) bool { return status.UnderReplicatedRangeCount == 0 })
	})
}

func TestOpenSnapshotSurvivesALowerAndAHigherRetention(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		s.SetValues("old", "a")
		snapshot, err := s.Client.OpenSnapshot(s.Context)
		s.Require(err)
		defer snapshot.Close()
		s.SetValues("new", "a")
		checkSnapshot := func() {
			s.T.Helper()
			if value, _, err := snapshot.GetValue(s.Context, []byte("a")); err != nil || string(value) != "old" {
				s.T.Fatalf("value is %q, error is %v: expected the old value", value, err)
			}
		}
		time.Sleep(4 * time.Second)
		s.Require(changeSetting(s, &pb.ClusterSettings{GcRetentionMs: 2000}))
		time.Sleep(20 * time.Second)
		checkSnapshot()
		lowered, err := s.GetStatus(s.Context)
		if s.Require(err); lowered.GcSafePoint != kv.Timestamp(snapshot.GetTimestamp()) {
			s.T.Fatalf("status is {%v}: expected the GC safe point at the snapshot, %d", lowered, snapshot.GetTimestamp())
		}

		// The interval of the client's updates now exceeds the TTL of its last hold.
		s.Require(changeSetting(s, &pb.ClusterSettings{GcRetentionMs: 80_000}))
		for endTime := time.Now().Add(20 * time.Second); time.Now().Before(endTime); time.Sleep(500 * time.Millisecond) {
			status, err := s.GetStatus(s.Context)
			if s.Require(err); len(status.Holds) != 1 || status.ReadSafePoint != lowered.ReadSafePoint || status.GcSafePoint != lowered.GcSafePoint {
				s.T.Fatalf("status is {%v}: expected the hold and the safe points of {%v}", status, lowered)
			}
		}
		checkSnapshot()
	})
}

// A client of the previous release that has connected under the default retention sets its hold up to 60 s after it opens
// a snapshot, whatever the retention is by then.
func TestLowerRetentionWaitsForAClientOfThePreviousRelease(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		refreshCluster := func(duration time.Duration) {
			for endTime := time.Now().Add(duration); time.Now().Before(endTime); time.Sleep(3 * time.Second) {
				s.Require(s.CallNode(s.Context, findMetaLeader(s), transport.MethodGetCluster, &pb.Empty{}, &pb.GetClusterResponse{}))
			}
		}
		s.Require(changeSetting(s, &pb.ClusterSettings{GcRetentionMs: 2000}))
		refreshCluster(15 * time.Second)
		snapshotTS, err := s.Admin.Meta.GetTimestamp(s.Context)
		s.Require(err)
		s.RestartNodes(findMetaLeader(s))
		refreshCluster(62 * time.Second)
		if status, err := s.GetStatus(s.Context); err != nil || status.ReadSafePoint > snapshotTS || status.EffectiveGcRetentionMs != 120_000 {
			s.T.Fatalf("status is {%v}, error is %v: expected a retention of 2 minutes and a safe point below %d", status, err, snapshotTS)
		}
		time.Sleep(2 * time.Minute) // The client has exited.
		s.WaitForStatus(func(status *pb.GetStatusResponse) bool {
			return status.EffectiveGcRetentionMs == 2000 && time.Since(kv.GetTime(status.GcSafePoint)) < 10*time.Second
		})
	})
}

func TestSettingsAndMaintenanceNeedAFinalizedUpgrade(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{IsUnfinalized: true}, func(s *scenario.Scenario) {
		change := &pb.ClusterSettings{GcRetentionMs: 5000}
		requireRejection(s, changeSetting(s, change), "perkv upgrade finalize")
		requireRejection(s, maintainNode(s, s.ListStores()[0], time.Minute), "perkv upgrade finalize")
		s.Require(s.FinalizeUpgrade(s.Context))
		s.Require(changeSetting(s, change))
		s.Require(maintainNode(s, s.ListStores()[0], time.Minute))
	})
}
