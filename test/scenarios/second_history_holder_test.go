package scenarios

import (
	"fmt"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/testutil/knownbug"
	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
)

// forkBesideALaggingMember lets two members acknowledge a hold without the third. They return on images from before it, and all three run
// without the stores. isTermReused makes both histories elect a leader of the same term. The result restores the two newest disks.
func forkBesideALaggingMember(s *scenario.Scenario, isTermReused bool) (lagging *testcluster.Node, restoreNewestDisks func()) {
	s.SetValues("value", "a")
	time.Sleep(time.Second) // Meta records the stores' positions.
	leader, followers := findMetaRoles(s)
	lagging, rolledBack := followers[0], []*testcluster.Node{leader, followers[1]}
	lagging.Kill()
	restoreImages := copyDisks(rolledBack...)
	if isTermReused {
		s.Network.PauseHost(leader.Name)
		time.Sleep(2 * time.Second)
		s.Network.ResumeHost(leader.Name)
	}
	createReportHold(s)
	time.Sleep(time.Second) // The logs record that it is committed.
	cutPowerOfNodes(rolledBack...)
	restoreNewestDisks = copyDisks(rolledBack...)
	runSecondHistoryOnImages(s, restoreImages)
	return lagging, restoreNewestDisks
}

// runSecondHistoryOnImages runs all members without the stores, and calls restoreImages before and after that. No member is running on return.
func runSecondHistoryOnImages(s *scenario.Scenario, restoreImages func()) {
	restoreImages()
	partitionFromStores(s)
	s.RestartNodes(s.ListMetaMembers()...)
	time.Sleep(6 * time.Second)
	cutPowerOfNodes(s.ListMetaMembers()...)
	restoreImages()
	s.Network.HealPartitions()
}

// recoverFromNewestDisks runs the remedy: the member of the second history starts on an empty directory.
func recoverFromNewestDisks(s *scenario.Scenario, lagging *testcluster.Node, restoreNewestDisks func()) {
	lagging.Kill()
	lagging.WipeDisk()
	restoreNewestDisks()
	s.RestartNodes(s.ListMetaMembers()...)
	waitForReportHold(s)
}

// The witnesses find the lagging member's disk current, and its log ends after their last entry, which it lacks.
func TestLaggingMemberProvesNoSecondHistoryComplete(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	for _, isTermReused := range []bool{false, true} {
		t.Run(fmt.Sprint("is_term_reused=", isTermReused), func(t *testing.T) {
			scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
				lagging, restoreNewestDisks := forkBesideALaggingMember(s, isTermReused)
				s.RestartNodes(s.ListMetaMembers()...)
				if status, err := s.GetStatus(s.WithTimeout(6 * time.Second)); err == nil {
					t.Fatalf("meta has a leader with holds=%v: expected none without a newest disk", status.Holds)
				}
				recoverFromNewestDisks(s, lagging, restoreNewestDisks)
			})
		})
	}
}

func TestNewestDisksRecoverMetaBesideALaggingMemberOfASecondHistory(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	knownbug.ExpectFailure(t, "a member of a second history finds the newest disks old", func() (violation error) {
		scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
			lagging, restoreNewestDisks := forkBesideALaggingMember(s, false)
			s.Require(lagging.Start())
			restoreNewestDisks()
			s.RestartNodes(scenario.ExcludeNodes(s.ListMetaMembers(), lagging)...)
			status, err := s.GetStatus(s.WithTimeout(6 * time.Second))
			if violation = err; err == nil {
				s.Require(checkReportHold(status))
			}
			recoverFromNewestDisks(s, lagging, restoreNewestDisks)
		})
		return violation
	})
}

// Each stop hands the leadership over, so the valid log ends in terms that no witness has seen.
func TestOldMetaDisksResumeBesideALogWithUnwitnessedTerms(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		s.SetValues("value", "a")
		leader, followers := findMetaRoles(s)
		restoreImages := copyDisks(leader, followers[0])
		createReportHold(s)
		time.Sleep(time.Second)
		partitionFromStores(s)
		s.Require(leader.Stop())
		time.Sleep(time.Second)
		cutPowerOfNodes(followers...)
		restoreImages()
		s.Network.HealPartitions()
		s.RestartNodes(s.ListMetaMembers()...)
		waitForReportHold(s)
	})
}

func TestMetaRecoveryKeepsTheHoldsOfANewestDiskBesideASecondHistory(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		_, restoreNewestDisks := forkBesideALaggingMember(s, false)
		restoreNewestDisks()
		s.RestartNodes(s.ListMetaMembers()...)
		time.Sleep(3 * time.Second)
		s.RecoverMeta()
		status, err := s.GetStatus(s.Context)
		s.Require(err)
		s.Require(checkReportHold(status))
	})
}
