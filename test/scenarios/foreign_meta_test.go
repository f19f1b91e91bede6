package scenarios

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/scenario"
	"github.com/perkv/perkv/internal/simnet"
	"github.com/perkv/perkv/internal/testcluster"
)

// runWithForeignMember calls script with a stopped meta member of another cluster: first of one whose only member elects
// itself, then of one with three members.
func runWithForeignMember(t *testing.T, script func(s *scenario.Scenario, foreign *testcluster.Node)) {
	for _, metaCount := range []int{1, 3} {
		t.Run(fmt.Sprint("foreign_meta_count=", metaCount), func(t *testing.T) {
			var foreign *testcluster.Node
			scenario.Run(t, testcluster.Config{MetaCount: metaCount}, func(s *scenario.Scenario) {
				foreign = s.ListMetaMembers()[0]
			})
			scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
				s.SetValues("own", "a")
				script(s, foreign)
			})
		})
	}
}

// startWithoutPeers starts the first meta member on the disk of foreign, where it cannot learn of the mistake.
func startWithoutPeers(s *scenario.Scenario, foreign *testcluster.Node) *testcluster.Node {
	members := s.ListMetaMembers()
	s.Network.PartitionHosts([]string{members[0].Name}, []string{members[1].Name, members[2].Name})
	members[0].RestoreDisk(foreign.CopyDisk())
	s.Require(members[0].Start())
	time.Sleep(5 * time.Second)
	return members[0]
}

func TestMetaDirectoryOfAnotherClusterIsRefused(t *testing.T) {
	runWithForeignMember(t, func(s *scenario.Scenario, foreign *testcluster.Node) {
		member := s.ListMetaMembers()[0]
		member.RestoreDisk(foreign.CopyDisk())
		s.Require(member.Start())
		requireExit(s, member, "belongs to another cluster")

		startWithoutPeers(s, foreign)
		s.Network.HealPartitions()
		requireExit(s, member, "belongs to another cluster")
	})
}

func TestClientsIgnoreOneEndpointOfAnotherCluster(t *testing.T) {
	runWithForeignMember(t, func(s *scenario.Scenario, foreign *testcluster.Node) {
		member := startWithoutPeers(s, foreign)
		defer member.Kill()
		s.CheckValues() // This client still takes the first member for the leader.

		s.Network.SetLink(member.Name, "new-client", simnet.Link{}) // It answers first.
		database, err := s.NewClient(s.Context, "new-client")
		s.Require(err)
		_, err = database.ExecuteBatch(s.WithTimeout(10*time.Second), client.CompareValue([]byte("a"), []byte("own")))
		s.Require(err)
	})
}

func TestEvenlyDividedEndpointsSelectNoCluster(t *testing.T) {
	runWithForeignMember(t, func(s *scenario.Scenario, foreign *testcluster.Node) {
		defer startWithoutPeers(s, foreign).Kill()
		stopped := s.ListMetaMembers()[1]
		stopped.Kill()
		_, err := s.NewClient(s.Context, "new-client")
		if err == nil || !strings.Contains(err.Error(), "belong to different clusters") {
			s.T.Errorf("error is %v: expected one that names the different clusters", err)
		}
		s.Require(stopped.Start())
	})
}

func TestRestartedStoreWaitsWhileOnlyAnotherClusterAnswers(t *testing.T) {
	runWithForeignMember(t, func(s *scenario.Scenario, foreign *testcluster.Node) {
		defer startWithoutPeers(s, foreign).Kill()
		store, ownMembers := s.ListStores()[0], s.ListMetaMembers()[1:]
		s.Network.PartitionHosts([]string{store.Name}, []string{ownMembers[0].Name, ownMembers[1].Name})
		s.RestartNodes(store)
		time.Sleep(10 * time.Second)
		s.Require(store.GetExitError())
	})
}

func TestNewMetaMemberJoinsTheClusterOfMostPeers(t *testing.T) {
	runWithForeignMember(t, func(s *scenario.Scenario, foreign *testcluster.Node) {
		defer startWithoutPeers(s, foreign).Kill()
		added, err := s.AddNode(testcluster.RoleMeta)
		s.Require(err)
		_, err = s.GetNodeID(s.WithTimeout(30*time.Second), added)
		s.Require(err)
	})
}
