package scenarios

import (
	"slices"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

func TestMetaRemovalBesideAFaultyDiskIsRefused(t *testing.T) {
	t.Parallel()
	for name, injectFault := range map[string]func(*testcluster.Node){
		"hung": (*testcluster.Node).HangSyncs,
		"full": func(n *testcluster.Node) { n.SetDiskFull(true) },
	} {
		t.Run(name, func(t *testing.T) {
			scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
				_, followers := findMetaRoles(s)
				injectFault(followers[0])
				time.Sleep(3 * time.Second)
				s.RequireCode(s.RemoveNode(s.Context, s.FindNodeID(followers[1])), pb.Code_CODE_INVALID_ARGUMENT)
				removeNode(s, followers[0])
				followers[0].Kill()
				_ = followers[0].TakeExitError()
				s.SetValues("new", "a")
			})
		})
	}
}

// The disk hangs after RemoveNode has checked the members, so only the membership change itself can notice.
func TestAcceptedMetaRemovalWaitsForAHungDisk(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		_, followers := findMetaRoles(s)
		nodeID := s.FindNodeID(followers[1])
		followers[0].HangSyncs()
		s.Require(s.RemoveNode(s.Context, nodeID))
		time.Sleep(20 * time.Second)
		s.Require(s.WriteValues(s.WithTimeout(10*time.Second), "new", "a"))
		followers[0].ResumeSyncs()
		s.RequireCode(waitForExit(s, followers[1]), pb.Code_CODE_NODE_REMOVED)
	})
}

func TestInterruptedMetaRemovalBlocksNoOtherChange(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		draining := s.ListMetaMembers()[0] // It has the lowest id.
		s.Require(draining.Stop())
		s.Require(draining.Start())
		s.Require(s.WaitUntilHealthy(s.Context))
		leader, followers := findMetaRoles(s)
		// The hung disk delays the demotion until the leader is lost.
		remaining, drainingID := scenario.ExcludeNodes(followers, draining)[0], s.FindNodeID(draining)
		remaining.HangSyncs()
		s.Require(s.RemoveNode(s.Context, drainingID))
		leader.Kill()
		remaining.ResumeSyncs()
		time.Sleep(5 * time.Second)
		s.RestartNodes(followers...) // The next leader has never heard from the lost member.
		s.Require(s.WriteValues(s.WithTimeout(time.Minute), "new", "a"))
		added, err := s.AddNode(testcluster.RoleMeta)
		s.Require(err)
		s.Require(retry.WaitUntil(s.WithTimeout(time.Minute), added.CheckHealth))
		removeNode(s, leader)
		s.RequireCode(waitForExit(s, draining), pb.Code_CODE_NODE_REMOVED)
		waitForMembers(s, 2)
	})
}

// replaceMetaMembers replaces members one at a time, and stops each as soon as the status no longer lists it.
func replaceMetaMembers(s *scenario.Scenario, members ...*testcluster.Node) {
	for _, member := range members {
		added, err := s.AddNode(testcluster.RoleMeta)
		s.Require(err)
		s.Require(retry.WaitUntil(s.Context, added.CheckHealth))
		removeNode(s, member)
		member.Kill()
		_ = member.TakeExitError()
		waitForMembers(s, 3)
	}
}

func TestIdleClientFollowsTheReplacementOfEveryMetaMember(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		replaceMetaMembers(s, s.ListMetaMembers()...)
		s.Require(s.WriteValues(s.WithTimeout(30*time.Second), "new", "a"))
	})
}

func TestStoresFollowALeaderCrashAfterTheReplacementOfBothFollowers(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		leader, followers := findMetaRoles(s)
		for _, follower := range followers {
			follower.Kill()
			replaceMetaMembers(s, follower)
		}
		time.Sleep(4 * time.Second) // The clients of the test refresh their member lists.
		leader.Kill()
		s.Require(s.WriteValues(s.WithTimeout(30*time.Second), "new", "a"))
	})
}

func TestStoreStartsWithAnOutdatedJoinList(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	for name, hasOldDisk := range map[string]bool{"old disk": true, "removed member answers": false} {
		t.Run(name, func(t *testing.T) {
			scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
				originals, store := s.ListMetaMembers(), s.ListStores()[0]
				slices.Reverse(originals)
				originals[0].Kill()
				for _, original := range originals {
					replaceMetaMembers(s, original)
					time.Sleep(12 * time.Second)
				}
				if hasOldDisk {
					oldDisk := store.CopyDisk()
					s.SetValues("old", "a")
					time.Sleep(3 * time.Second)
					store.RestoreDisk(oldDisk)
				} else {
					s.Require(originals[0].Start())
					defer originals[0].Kill()
					time.Sleep(time.Second)
				}
				s.RestartNodes(store)
				s.Require(retry.WaitUntil(s.WithTimeout(time.Minute), store.CheckHealth))
			})
		})
	}
}
