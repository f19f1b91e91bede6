package scenarios

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

func partitionFromStores(s *scenario.Scenario) {
	for _, member := range s.ListMetaMembers() {
		for _, store := range s.ListStores() {
			s.Network.PartitionHosts([]string{member.Name}, []string{store.Name})
		}
	}
}

// rollBackAllMembers creates a hold, and restores every member's disk from before it. No member is running on return. The
// result restores the newest disks of newestMembers.
func rollBackAllMembers(s *scenario.Scenario, newestMembers ...*testcluster.Node) (restoreNewestDisks func()) {
	s.SetValues("value", "a")
	time.Sleep(time.Second) // Meta records the stores' positions.
	restoreOldDisks := copyDisks(s.ListMetaMembers()...)
	createReportHold(s)
	time.Sleep(2 * time.Second) // The stores save the members' positions.
	for _, member := range s.ListMetaMembers() {
		member.Kill()
	}
	restoreNewestDisks = copyDisks(newestMembers...)
	restoreOldDisks()
	return restoreNewestDisks
}

func checkReportHold(status *pb.GetStatusResponse) error {
	if !slices.ContainsFunc(status.Holds, func(hold *pb.Hold) bool { return hold.Name == "report" }) {
		return fmt.Errorf("holds=%v: expected the acknowledged hold", status.Holds)
	}
	return nil
}

// runMembersWithoutStores starts the members, and lets their logs outgrow the stores' records before they reach a store.
func runMembersWithoutStores(s *scenario.Scenario) {
	partitionFromStores(s)
	s.RestartNodes(s.ListMetaMembers()...)
	time.Sleep(20 * time.Second)
}

func TestOldDisksOfAllMembersAreDetectedAfterARunWithoutStores(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	for name, disturbMembers := range map[string]func(*scenario.Scenario){
		"restart": func(s *scenario.Scenario) {
			s.RestartNodes(s.ListMetaMembers()...)
			time.Sleep(5 * time.Second)
		},
		// The leader asks the stores to save its positions before it hears of their records.
		"crash of a follower": func(s *scenario.Scenario) {
			leader, err := s.FindMetaLeader(s.Context)
			s.Require(err)
			scenario.ExcludeNodes(s.ListMetaMembers(), leader)[0].Kill()
			s.Network.SetFilter(func(_, _ string, frame simnet.FrameInfo) simnet.Action {
				return simnet.Action{Drop: isPositionQuery(frame) || frame.Method == transport.MethodStoreHeartbeat}
			})
			s.Network.HealPartitions()
			request := &pb.AllocateRangeIdsRequest{Count: 1}
			if s.Admin.Meta.Call(s.WithTimeout(5*time.Second), transport.MethodAllocateRangeIDs, request, &pb.AllocateRangeIdsResponse{}) == nil {
				s.T.Error("meta allocated a range id: expected no witness to save the positions of old disks")
			}
			s.Network.SetFilter(nil)
		},
	} {
		t.Run(name, func(t *testing.T) {
			scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
				members := s.ListMetaMembers()
				restoreNewestDisks := rollBackAllMembers(s, members[:2]...)
				runMembersWithoutStores(s)
				disturbMembers(s)
				s.Network.HealPartitions()
				time.Sleep(5 * time.Second)
				requireNoMetaLeader(s)
				if !members[2].IsRunning() {
					s.Require(members[2].Start())
					time.Sleep(time.Second) // It finds its disk old.
				}
				restoreNewestDisks()
				s.RestartNodes(members[:2]...)
				status, err := s.GetStatus(s.WithTimeout(absenceDuration))
				s.Require(err)
				s.Require(checkReportHold(status))
			})
		})
	}
}

func TestOldDisksOfAllMembersIssueNoTimestampWithoutStores(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		restoreNewestDisks := rollBackAllMembers(s, s.ListMetaMembers()...)
		runMembersWithoutStores(s)
		if snapshot, err := s.Client.OpenSnapshot(s.WithTimeout(absenceDuration)); err == nil {
			t.Fatalf("opened a snapshot at timestamp=%d: expected none before a store has answered", snapshot.GetTimestamp())
		}
		restoreNewestDisks()
		s.RestartNodes(s.ListMetaMembers()...)
	})
}

// runSecondHistory lets all members run on old disks until the stores have exposed them. The result restores the newest disk of holder.
func runSecondHistory(s *scenario.Scenario, holder *testcluster.Node) (restoreNewestDisk func()) {
	restoreNewestDisk = rollBackAllMembers(s, holder)
	runMembersWithoutStores(s)
	s.Network.HealPartitions()
	time.Sleep(5 * time.Second)
	return restoreNewestDisk
}

// The holder stops at the end, so that the others must have its history.
func TestOneNewestDirectoryRecoversMetaFromOldDisksOfAllMembers(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		holder := s.ListMetaMembers()[0]
		runSecondHistory(s, holder)()
		s.Require(holder.Start())
		status, err := s.GetStatus(s.WithTimeout(absenceDuration))
		s.Require(err)
		s.Require(checkReportHold(status))
		s.Require(s.WaitUntilHealthy(s.Context))
		holder.Kill()
		waitForReportHold(s)
		s.SetValues("new", "a")
		s.Require(holder.Start())
	})
}

// The witnesses show that the best directory lacks the hold, so no member takes its state.
func TestSecondHistoryIsNotReplacedFromAnOldDirectory(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		s.SetValues("value", "a")
		time.Sleep(time.Second) // Meta records the stores' positions.
		holder, followers := findMetaRoles(s)
		lagging := followers[0]
		lagging.Kill()
		restoreLaggingDisk, restoreOldDisks := copyDisks(lagging), copyDisks(holder, followers[1])
		createReportHold(s)
		cutPowerOfNodes(holder, followers[1])
		restoreNewestDisk := copyDisks(holder)
		restoreOldDisks()
		runMembersWithoutStores(s)
		s.Network.HealPartitions()
		time.Sleep(5 * time.Second)
		restoreLaggingDisk()
		s.Require(lagging.Start())
		requireNoMetaLeader(s)
		restoreNewestDisk()
		s.Require(holder.Start())
		waitForReportHold(s)
	})
}

// The member loses power while it replaces its log. It then resumes, or joins again once the other has.
func TestPowerLossInsideTheReplacementOfASecondHistoryLosesNoHold(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	for _, writeCount := range []int{3, 9, 15, 21} {
		t.Run(fmt.Sprint("write_count=", writeCount), func(t *testing.T) {
			scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
				holder, crashed, slow := s.ListMetaMembers()[0], s.ListMetaMembers()[1], s.ListMetaMembers()[2]
				runSecondHistory(s, holder)()
				s.Network.PartitionHosts([]string{slow.Name}, listHostNames(s.ListStores())) // It cannot resume first.
				crashed.CutPowerAtWrite(writeCount, "", 0)
				s.Require(holder.Start())
				s.Require(retry.WaitUntil(s.WithTimeout(10*time.Second), func() error {
					if crashed.IsRunning() {
						return errors.New("the member runs: expected a power loss")
					}
					return nil
				}))
				s.Require(crashed.Start())
				time.Sleep(2 * time.Second)
				s.Network.HealPartitions()
				status, err := s.GetStatus(s.WithTimeout(absenceDuration))
				s.Require(err)
				s.Require(checkReportHold(status))
			})
		})
	}
}

// runMembersBesideEmptyStores starts the members, and the stores on empty directories. The result restores the stores' disks.
func runMembersBesideEmptyStores(s *scenario.Scenario) (restoreStoreDisks func()) {
	for _, store := range s.ListStores() {
		store.Kill()
	}
	restoreStoreDisks = copyDisks(s.ListStores()...)
	for _, store := range s.ListStores() {
		store.WipeDisk()
	}
	s.RestartNodes(s.ListNodes()...)
	time.Sleep(20 * time.Second)
	return restoreStoreDisks
}

func TestOldDisksOfAllMembersAreDetectedAfterARunBesideEmptyStores(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		s.SetValues("value", "a")
		time.Sleep(time.Second) // Meta records the stores' positions.
		restoreImages := copyDisks(s.ListMetaMembers()...)
		s.RestartNodes(s.ListMetaMembers()...) // The stores record an incarnation that the second history repeats.
		restoreNewestDisks := rollBackAllMembers(s, s.ListMetaMembers()...)
		restoreImages()
		restoreStoreDisks := runMembersBesideEmptyStores(s)
		s.RestartNodes(s.ListMetaMembers()...)
		time.Sleep(5 * time.Second)
		s.RestartNodes(s.ListMetaMembers()...)
		time.Sleep(5 * time.Second)
		restoreStoreDisks()
		s.RestartNodes(s.ListStores()...)
		time.Sleep(5 * time.Second)
		requireNoMetaLeader(s)
		restoreNewestDisks()
		s.RestartNodes(s.ListMetaMembers()...)
		waitForReportHold(s)
	})
}

func TestMetaImagesFromAStartWithoutStoresResume(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		s.SetValues("value", "a")
		time.Sleep(time.Second) // Meta records the stores' positions.
		rolledBack := s.ListMetaMembers()[1:]
		runMembersWithoutStores(s)
		restoreImages := copyDisks(rolledBack...)
		s.Network.HealPartitions()
		for _, member := range rolledBack {
			s.RestartNodes(member)
			s.Require(s.WaitUntilHealthy(s.Context))
		}
		time.Sleep(2 * time.Second) // The stores save the members' positions.
		restoreImages()
		s.RestartNodes(rolledBack...)
		_, err := s.GetStatus(s.WithTimeout(absenceDuration))
		s.Require(err)
	})
}

// No newest directory is left. The members keep their oldest state, and the stores supply the bounds.
func TestRecoveryEndsTheWaitOfMembersThatAreAllOnOldDisks(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	for name, hasSecondHistory := range map[string]bool{"beside the stores": false, "after a run without stores": true} {
		t.Run(name, func(t *testing.T) {
			scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
				rollBackAllMembers(s)
				issuedBound := kv.NewTimestamp(time.Now())
				for _, member := range s.ListMetaMembers() {
					member.SetClockOffset(-time.Hour)
				}
				if hasSecondHistory {
					runMembersWithoutStores(s)
					s.Network.HealPartitions()
				} else {
					s.RestartNodes(s.ListMetaMembers()...)
				}
				time.Sleep(5 * time.Second)
				requireNoMetaLeader(s)
				report := s.RecoverMeta()
				if ts := s.GetTimestamp(); ts < issuedBound || !strings.Contains(strings.Join(report.Losses, ""), "(0 holds are kept, and the stores last saw 1)") {
					s.T.Fatalf("ts=%d losses=%q: expected at least %d, and the loss of the hold", ts, report.Losses, issuedBound)
				}
			})
		})
	}
}
