package scenarios

import (
	"testing"
	"time"

	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
	"github.com/perkv/perkv/internal/transport"
)

// copyDisks returns a function that kills nodes and restores their current disks.
func copyDisks(nodes ...*testcluster.Node) (restoreDisks func()) {
	var restores []func()
	for _, n := range nodes {
		disk := n.CopyDisk()
		restores = append(restores, func() { n.RestoreDisk(disk) })
	}
	return func() {
		for _, restoreDisk := range restores {
			restoreDisk()
		}
	}
}

func TestOldMetaDisksResumeAndVoteOnlyForTheCompleteLog(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		members := s.ListMetaMembers()
		restoreDisks := copyDisks(members[1:]...)
		createReportHold(s)
		time.Sleep(2 * time.Second) // The stores save the members' positions.
		restoreDisks()
		dropMethod(s, transport.FirstRaftMethod)
		s.RestartNodes(members[1:]...)
		time.Sleep(absenceDuration) // At least one member resumes, but cannot catch up.
		members[0].Kill()
		s.Network.SetFilter(nil)
		s.RestartNodes(members[1:]...)
		requireNoMetaLeader(s)
		s.Require(members[0].Start())
		waitForReportHold(s)
	})
}

func TestOldMetaDisksDoNotResumeBesideALaggingMember(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		members := s.ListMetaMembers()
		restoreOldDisks := copyDisks(members[1:]...)
		members[0].Kill()
		createReportHold(s)
		members[1].Kill()
		restoreNewestDisk := copyDisks(members[1])
		restoreOldDisks()
		s.RestartNodes(members...)
		requireNoMetaLeader(s)
		restoreNewestDisk()
		s.Require(members[1].Start())
		waitForReportHold(s)
	})
}

// TestOldDisksOfTwoStoresWaitForANewestDisk shows why the third store cannot take over: it may lack a commit.
func TestOldDisksOfTwoStoresWaitForANewestDisk(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		s.SetValues("old", "a")
		stores := s.ListStores()
		restoreOldDisks := copyDisks(stores[1:]...)
		stores[0].Kill()
		s.SetValues("new", "a")
		time.Sleep(2 * time.Second) // Meta records the stores' positions.
		stores[1].Kill()
		restoreNewestDisk := copyDisks(stores[1])
		restoreOldDisks()
		s.RestartNodes(stores...)
		requireUnavailableKey(s, "a")
		restoreNewestDisk()
		s.Require(stores[1].Start())
	})
}

// TestOldMetaDisksResumeBesideAHolderThatStartedBeforeTheStores keeps one store down, so the holder needs to know that the others
// have registered since they first answered it.
func TestOldMetaDisksResumeBesideAHolderThatStartedBeforeTheStores(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		s.SetValues("value", "a")
		store := s.ListStores()[0]
		s.Require(store.Stop())
		s.RestartNodes(scenario.ExcludeNodes(s.ListNodes(), store)...)
		time.Sleep(5 * time.Second)
		leader, err := s.FindMetaLeader(s.Context)
		s.Require(err)
		rolledBack := scenario.ExcludeNodes(s.ListMetaMembers(), scenario.ExcludeNodes(s.ListMetaMembers(), leader)[0])
		restoreDisks := copyDisks(rolledBack...)
		createReportHold(s)
		time.Sleep(2 * time.Second) // The stores save the members' positions.
		restoreDisks()
		s.RestartNodes(rolledBack...)
		status, err := s.GetStatus(s.WithTimeout(absenceDuration))
		s.Require(err)
		s.Require(checkReportHold(status))
		s.Require(store.Start())
	})
}
