package scenarios

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// runWithoutFinalChecks returns the result of script. Unlike scenario.Run, it does not require a healthy cluster afterwards.
func runWithoutFinalChecks(t *testing.T, config testcluster.Config, script func(*scenario.Scenario) error) (violation error) {
	t.Helper()
	testcluster.RunSimulated(t, config, func(t *testing.T, cluster *testcluster.Cluster) {
		s := &scenario.Scenario{Cluster: cluster, T: t, Context: t.Context(), Client: cluster.MustNewClient(t)}
		s.Context = s.WithTimeout(10 * time.Minute)
		violation = script(s)
	})
	return violation
}

// writeUntrackedValues commits value to keys without the state of scenario.Run that WriteValues needs.
func writeUntrackedValues(s *scenario.Scenario, value string, keys ...string) {
	s.T.Helper()
	_, err := s.Client.RunTransaction(s.Context, func(transaction *client.Transaction) error {
		for _, key := range keys {
			if err := transaction.SetValue([]byte(key), []byte(value)); err != nil {
				return err
			}
		}
		return nil
	})
	s.Require(err)
}

func TestLostVoterIsRepairedWhileAnotherIsStalled(t *testing.T) {
	t.Parallel()
	violation := runWithoutFinalChecks(t, newSingleRangeConfig(5), func(s *scenario.Scenario) error {
		followers := scenario.ExcludeNodes(s.ListStores(), s.FindLeader("a"))
		stalled, wiped := followers[0], followers[1]
		wipedID := s.FindNodeID(wiped)
		stalled.HangSyncs()
		defer stalled.ResumeSyncs()
		writeUntrackedValues(s, "value", "a") // The write starts a sync.
		s.WaitForStatus(func(status *pb.GetStatusResponse) bool { return status.UnderReplicatedRangeCount > 0 })
		time.Sleep(15 * time.Second) // The stall exceeds the repair delay of 10 s.
		startOnEmptyDisks(s, wiped)
		for deadline := time.Now().Add(repairTimeout); isVoterOfAnyRange(s, wipedID); sleepOneSecond() {
			if time.Now().After(deadline) {
				return fmt.Errorf("node_id=%d is still a voter after %s: expected its successor", wipedID, repairTimeout)
			}
		}
		return nil
	})
	if violation != nil {
		t.Fatal(violation)
	}
}

func TestRepairAvoidsAStoreThatAcknowledgesNoEntries(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	const maxPayloadSize = 1400
	config := testcluster.Config{MetaCount: 1, StoreCount: 5, Settings: &pb.ClusterSettings{StoreRepairDelayMs: 10_000}}
	violation := runWithoutFinalChecks(t, config, func(s *scenario.Scenario) error {
		keys := strings.Split("abcdefghijklmnopqrst", "")
		s.SplitRanges(keys...)
		time.Sleep(time.Minute) // The balancer distributes the replicas.
		// Range "a" has two healthy voters, one lost voter, and two targets, of which one is stuck.
		voters := s.ListReplicaStores("a")
		lost, stuck := voters[0], scenario.ExcludeNodes(s.ListStores(), voters...)[0]
		lostID := s.FindNodeID(lost)
		s.Network.SetFilter(func(from, to string, frame simnet.FrameInfo) simnet.Action {
			return simnet.Action{Drop: to == stuck.Name && strings.HasPrefix(from, "store") && len(frame.Payload) > maxPayloadSize}
		})
		writeUntrackedValues(s, strings.Repeat("v", 2*maxPayloadSize), keys...)
		s.WaitForProblem(stuck.Address + " acknowledges no entries")
		hasStuckReplica := func(key string) bool { return slices.Contains(s.ListReplicaStores(key), stuck) }
		keys = slices.DeleteFunc(keys, func(key string) bool {
			return hasStuckReplica(key) || !slices.Contains(s.ListReplicaStores(key), lost)
		})
		lost.Kill()
		hasLostReplica := func(key string) bool { return slices.Contains(s.ListReplicaStores(key), lost) }
		for deadline := time.Now().Add(repairTimeout); slices.ContainsFunc(keys, hasLostReplica); {
			sleepOneSecond()
			if index := slices.IndexFunc(keys, hasStuckReplica); index >= 0 {
				return fmt.Errorf("range of key=%q has a new replica on %s: expected the healthy target", keys[index], stuck.Name)
			}
			if time.Now().After(deadline) {
				return fmt.Errorf("node_id=%d is still a voter after %s", lostID, repairTimeout)
			}
		}
		s.Network.SetFilter(nil) // Until then, a range with a lost and a stuck voter has no quorum for a repair.
		waitForRepair(s, lostID, sleepOneSecond)
		return nil
	})
	if violation != nil {
		t.Fatal(violation)
	}
}

// The store has no voter that a leader could report, and it has the lowest score, so every repair prefers it.
func TestRepairsLeaveAnEmptyStoreThatLosesLargeFrames(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	const valueSize, repairDelay = 1 << 20, 10 * time.Second
	config := testcluster.Config{MetaCount: 1, StoreCount: 5, Settings: &pb.ClusterSettings{StoreRepairDelayMs: uint64(repairDelay.Milliseconds())}}
	scenario.Run(t, config, func(s *scenario.Scenario) {
		s.SetValues("value", "a")
		empty := scenario.ExcludeNodes(s.ListStores(), s.ListReplicaStores("a")...)[0]
		s.Require(empty.Stop())
		s.WaitForProblem(empty.Address + " is down")
		keys := strings.Split("abcdefghijklmnopqrstuvwx", "")
		s.SplitRanges(keys[1:]...)
		for _, key := range keys {
			s.SetValues(strings.Repeat("v", valueSize), key)
		}
		time.Sleep(time.Minute) // The balancer distributes the replicas.
		s.Network.SetFilter(func(from, to string, frame simnet.FrameInfo) simnet.Action {
			return simnet.Action{Drop: to == empty.Name && strings.HasPrefix(from, "store") && len(frame.Payload) > 1400}
		})
		defer s.Network.SetFilter(nil)
		lost := s.ListReplicaStores("a")[0]
		lostID := s.FindNodeID(lost)
		lost.Kill()
		time.Sleep(repairDelay - time.Second)
		s.Require(empty.Start())
		s.RequireDuration(30*time.Second, func() { waitForRepair(s, lostID, sleepOneSecond) })
	})
}
