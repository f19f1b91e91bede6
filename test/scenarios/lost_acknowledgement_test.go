package scenarios

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const (
	methodRaftMessages = transport.FirstRaftMethod
	methodRaftPosition = transport.FirstRaftMethod + 4
)

func runWithFiveReplicas(t *testing.T, script func(*scenario.Scenario)) {
	t.Helper()
	scenario.Run(t, testcluster.Config{StoreCount: 5, Settings: &pb.ClusterSettings{ReplicaCount: 5}}, script)
}

// lockKeyForCommit locks "a", whose value is "old", and returns a function that commits "new" without a call to meta.
func lockKeyForCommit(s *scenario.Scenario) (commit func() error) {
	transaction := s.BeginTransaction("a", "new", 3*time.Second).LockKeys("a")
	commitTS := s.GetTimestamp()
	time.Sleep(time.Second) // Every store has the lock, and its position is recorded.
	return func() error {
		_, err := s.Admin.Coordinator.CommitPrimary(s.WithTimeout(700*time.Millisecond), transaction.StartTS, commitTS, []byte("a"))
		return err
	}
}

// One of five voters acknowledges a commit record, loses that sync and restarts. The three other followers respond to it. Only
// then does the leader's delayed append reach one of them, which completes the leader's quorum.
func TestLeaderCountsNoAcknowledgementThatARestartedVoterHasLost(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	for _, isDiskOld := range []bool{false, true} {
		t.Run(fmt.Sprint("is_disk_old=", isDiskOld), func(t *testing.T) {
			runWithFiveReplicas(t, func(s *scenario.Scenario) { commitAcrossARestart(s, isDiskOld) })
		})
	}
}

func commitAcrossARestart(s *scenario.Scenario, isDiskOld bool) {
	s.SetValues("old", "a")
	leader := s.FindLeader("a")
	followers := scenario.ExcludeNodes(s.ListStores(), leader)
	restarted, delayed := followers[0], followers[1]
	commit := lockKeyForCommit(s)
	image := restarted.CopyDisk()

	var leaderSide atomic.Pointer[[]string]
	var responseCount atomic.Int32
	leaderSide.Store(&[]string{leader.Name, restarted.Name})
	s.Network.SetFilter(func(from, to string, frame simnet.FrameInfo) simnet.Action {
		side := *leaderSide.Load()
		switch {
		case from == testcluster.AdminHost || to == testcluster.AdminHost:
		case from == leader.Name && to == delayed.Name && frame.Method == methodRaftMessages:
			return simnet.Action{Delay: 400 * time.Millisecond}
		case slices.Contains(side, from) != slices.Contains(side, to):
			return simnet.Action{Drop: true}
		case to == restarted.Name && frame.Method == methodRaftPosition && frame.Kind == transport.FrameReply:
			if responseCount.Add(1) == 3 {
				leaderSide.Store(&[]string{leader.Name, delayed.Name})
			}
		}
		return simnet.Action{}
	})
	commitResult := make(chan error, 1)
	go func() { commitResult <- commit() }()
	time.Sleep(20 * time.Millisecond)
	leaderSide.Store(&[]string{leader.Name})
	if restarted.CutPower(0); isDiskOld {
		restarted.RestoreDisk(image)
	}
	s.Require(restarted.Start())
	s.Require(<-commitResult)
	s.ExpectValues("new", "a")
	time.Sleep(10 * time.Second) // The restarted voter and two others can elect a leader meanwhile.
	requireValueOrNoResponse(s, "a", "new")
}

func requireValueOrNoResponse(s *scenario.Scenario, key, expected string) {
	s.T.Helper()
	value, _, err := s.Admin.Coordinator.GetValue(s.WithTimeout(5*time.Second), s.GetTimestamp(), []byte(key))
	if err == nil && string(value) != expected {
		s.T.Fatalf("key=%q has value=%q after an acknowledged commit: expected %q", key, value, expected)
	}
}

// rollBackTwoOfThreeHolders commits "new" at the key "a" on three of five stores, stops those, and restores old disks on two.
func rollBackTwoOfThreeHolders(s *scenario.Scenario) (leader *testcluster.Node, rolledBack []*testcluster.Node) {
	s.SetValues("old", "a")
	leader = s.FindLeader("a")
	rolledBack = scenario.ExcludeNodes(s.ListStores(), leader)[:2]
	commit := lockKeyForCommit(s)
	firstImage, secondImage := rolledBack[0].CopyDisk(), rolledBack[1].CopyDisk()
	holders := []string{leader.Name, rolledBack[0].Name, rolledBack[1].Name}
	s.Network.SetFilter(func(from, to string, _ simnet.FrameInfo) simnet.Action {
		isAdminFrame := from == testcluster.AdminHost || to == testcluster.AdminHost
		return simnet.Action{Drop: !isAdminFrame && slices.Contains(holders, from) != slices.Contains(holders, to)}
	})
	s.Require(commit())
	s.ExpectValues("new", "a")
	leader.CutPower(0)
	rolledBack[0].CutPower(0)
	rolledBack[1].CutPower(0)
	rolledBack[0].RestoreDisk(firstImage)
	rolledBack[1].RestoreDisk(secondImage)
	s.Network.SetFilter(nil)
	return leader, rolledBack
}

// Two of five voters lose a commit, whose third holder is down. Each finds the commit on none of the running voters.
func TestTwoOldDisksAmongFiveReplicasLoseNoCommit(t *testing.T) {
	t.Parallel()
	runWithFiveReplicas(t, func(s *scenario.Scenario) {
		leader, rolledBack := rollBackTwoOfThreeHolders(s)
		s.Require(rolledBack[0].Start())
		s.Require(rolledBack[1].Start())
		time.Sleep(10 * time.Second) // The four running voters can elect a leader meanwhile.
		requireValueOrNoResponse(s, "a", "new")
		s.WaitForProblem(fmt.Sprint("wait for store ", s.FindNodeID(leader)))
		s.Require(leader.Start())
	})
}

// One holder of a commit is declared lost before the second starts on an old disk, and the third is down.
func TestOldDiskBesideALostStoreAmongFiveReplicasLosesNoCommit(t *testing.T) {
	t.Parallel()
	runWithFiveReplicas(t, func(s *scenario.Scenario) {
		leader, rolledBack := rollBackTwoOfThreeHolders(s)
		lostID := s.FindNodeID(rolledBack[0])
		s.Require(retry.WaitUntil(s.Context, func() error { return declareNodeLost(s, lostID) }))
		s.Require(rolledBack[1].Start())
		time.Sleep(10 * time.Second) // The three running voters can elect a leader meanwhile.
		requireValueOrNoResponse(s, "a", "new")
		s.WaitForProblem(fmt.Sprint("wait for store ", s.FindNodeID(leader)))
		s.Require(leader.Start())
		s.CheckValues()
		s.Require(rolledBack[0].Start())
	})
}

func TestDeclaringBothAbsentStoresOfFiveLostEndsTheWait(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	runWithFiveReplicas(t, func(s *scenario.Scenario) {
		s.SetValues("value", "a")
		stores := s.ListStores()
		firstID, secondID := s.FindNodeID(stores[0]), s.FindNodeID(stores[1])
		for _, store := range stores[:3] {
			store.CutPower(0)
		}
		s.Require(retry.WaitUntil(s.Context, func() error { return declareNodeLost(s, firstID) }))
		s.Require(stores[2].Start())
		s.WaitForProblem(fmt.Sprint("wait for store ", secondID))
		s.Require(retry.WaitUntil(s.Context, func() error { return declareNodeLost(s, secondID) }))
		s.RequireDuration(5*time.Second, s.CheckValues)
		s.Require(stores[0].Start())
		s.Require(stores[1].Start())
	})
}

// Two members lose a hold that a bare majority has. The other holders are down, and no store can reveal the old disks.
func TestOldDisksOfAMinorityOfMetaMembersLoseNoHold(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	for _, memberCount := range []int{5, 6} {
		for _, oldDiskCount := range []int{1, 2} {
			t.Run(fmt.Sprintf("member_count=%d,old_disk_count=%d", memberCount, oldDiskCount), func(t *testing.T) {
				scenario.Run(t, testcluster.Config{MetaCount: memberCount}, func(s *scenario.Scenario) { rollBackHolders(s, oldDiskCount) })
			})
		}
	}
}

func rollBackHolders(s *scenario.Scenario, oldDiskCount int) {
	s.SetValues("value", "a")
	leader, err := s.FindMetaLeader(s.Context)
	s.Require(err)
	members := s.ListMetaMembers()
	holders := append(scenario.ExcludeNodes(members, leader)[:len(members)/2], leader)
	rolledBack := holders[:oldDiskCount]
	isolateNodes := func(nodes []*testcluster.Node) {
		s.Network.SetFilter(func(from, to string, _ simnet.FrameInfo) simnet.Action {
			isIsolated := func(name string) bool {
				return slices.ContainsFunc(nodes, func(n *testcluster.Node) bool { return n.Name == name })
			}
			return simnet.Action{Drop: isIsolated(from) != isIsolated(to)}
		})
	}
	holdTS := client.Timestamp(s.GetTimestamp())
	isolateNodes(scenario.ExcludeNodes(members, holders...))
	var images []*vfs.MemFS
	for _, n := range rolledBack {
		images = append(images, n.CopyDisk())
	}
	s.Require(s.Client.CreateHold(s.Context, "report", holdTS, time.Hour))
	isolateNodes(s.ListStores())
	for _, n := range holders {
		n.CutPower(0)
	}
	for i, n := range rolledBack {
		n.RestoreDisk(images[i])
		s.Require(n.Start())
	}
	time.Sleep(10 * time.Second) // The running members can elect a leader meanwhile.
	if elected, err := s.FindMetaLeader(s.WithTimeout(time.Second)); err == nil {
		s.T.Fatalf("%s leads without the acknowledged hold: expected no leader", elected.Name)
	}
	s.RestartNodes(holders[oldDiskCount:]...)
	s.Network.SetFilter(nil)
	s.WaitForStatus(func(status *pb.GetStatusResponse) bool {
		return slices.ContainsFunc(status.Holds, func(hold *pb.Hold) bool { return hold.Name == "report" })
	})
}

func TestFiveReplicasRecoverFromPowerLossWithoutAStore(t *testing.T) {
	t.Parallel()
	for _, hasFailedEarlier := range []bool{false, true} {
		t.Run(fmt.Sprint("has_failed_earlier=", hasFailedEarlier), func(t *testing.T) {
			runWithFiveReplicas(t, func(s *scenario.Scenario) {
				s.SetValues("old", "a")
				absent := s.FindLeader("a")
				absentID := s.FindNodeID(absent)
				if absent.CutPower(0); hasFailedEarlier {
					time.Sleep(3 * time.Second) // The other stores fence it.
				}
				s.RestartNodes(scenario.ExcludeNodes(s.ListStores(), absent)...)
				if !hasFailedEarlier {
					s.WaitForProblem(fmt.Sprint("perkv node declare-lost ", absentID))
					s.Require(retry.WaitUntil(s.Context, func() error { return declareNodeLost(s, absentID) }))
				}
				s.CheckValues()
				s.SetValues("new", "a")
				s.Require(absent.Start())
			})
		})
	}
}
