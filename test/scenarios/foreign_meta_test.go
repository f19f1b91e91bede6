package scenarios

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/connection"
	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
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
	t.Parallel()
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
	t.Parallel()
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
	t.Parallel()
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
	t.Parallel()
	runWithForeignMember(t, func(s *scenario.Scenario, foreign *testcluster.Node) {
		defer startWithoutPeers(s, foreign).Kill()
		store, ownMembers := s.ListStores()[0], s.ListMetaMembers()[1:]
		s.Network.PartitionHosts([]string{store.Name}, []string{ownMembers[0].Name, ownMembers[1].Name})
		s.RestartNodes(store)
		time.Sleep(10 * time.Second)
		s.Require(store.GetExitError())
	})
}

func TestEmptyStoreWaitsWhileOnlyAnotherClusterAnswers(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	runWithForeignMember(t, func(s *scenario.Scenario, foreign *testcluster.Node) {
		member := startWithoutPeers(s, foreign)
		added, err := s.AddNode(testcluster.RoleStore)
		s.Require(err)
		added.WipeDisk()
		s.Network.PartitionHosts([]string{added.Name}, listHostNames(s.ListMetaMembers()[1:]))
		s.Require(added.Start())
		time.Sleep(10 * time.Second)
		s.ListMetaMembers()[1].Kill()
		s.Network.HealPartitions()
		s.Network.PartitionHosts([]string{member.Name}, listHostNames(s.ListMetaMembers()[1:]))
		time.Sleep(10 * time.Second) // One member of each cluster answers.
		s.Require(added.GetExitError())
		member.Kill()
		s.Require(s.ListMetaMembers()[1].Start())
		_, err = s.GetNodeID(s.WithTimeout(10*time.Second), added)
		s.Require(err)
	})
}

func TestEmptyStoreJoinsThroughTheLastOriginalMember(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		for _, original := range s.ListMetaMembers()[1:] {
			_, err := s.AddNode(testcluster.RoleMeta)
			s.Require(err)
			waitForMembers(s, 4)
			removeNode(s, original)
			original.WipeDisk()
			_ = original.TakeExitError() // A removed member stops by itself.
		}
		added, err := s.AddNode(testcluster.RoleStore) // Its --join list names the original members.
		s.Require(err)
		_, err = s.GetNodeID(s.WithTimeout(10*time.Second), added)
		s.Require(err)
	})
}

func TestNewMetaMemberJoinsTheClusterOfMostPeers(t *testing.T) {
	t.Parallel()
	runWithForeignMember(t, func(s *scenario.Scenario, foreign *testcluster.Node) {
		defer startWithoutPeers(s, foreign).Kill()
		added, err := s.AddNode(testcluster.RoleMeta)
		s.Require(err)
		_, err = s.GetNodeID(s.WithTimeout(30*time.Second), added)
		s.Require(err)
	})
}

// connectWithOnlyFirstEndpoint returns a client whose other endpoints are unreachable until the partitions heal.
func connectWithOnlyFirstEndpoint(s *scenario.Scenario, endpoints ...string) *client.Client {
	for _, endpoint := range endpoints[1:] {
		host, _, _ := strings.Cut(endpoint, ":")
		s.Network.PartitionHosts([]string{"new-client"}, []string{host})
	}
	database, err := client.NewClient(connection.WithNetwork(s.Context, s.GetHostNetwork("new-client")), client.Config{Endpoints: endpoints})
	s.Require(err)
	return database
}

func TestClientStopsOnceItsOtherEndpointsNameAnotherCluster(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		var otherIDs [2]atomic.Uint64
		endpoints := []string{s.Endpoints[0]}
		for index := range otherIDs {
			host := fmt.Sprint("other-", index)
			server, err := transport.NewServer(transport.ServerConfig{Network: s.GetHostNetwork(host), Address: host + ":1"})
			s.Require(err)
			defer server.Close()
			transport.HandleFunc(server, transport.MethodGetCluster, func(_ context.Context, _ *pb.Empty, response *pb.GetClusterResponse) error {
				response.ClusterId = otherIDs[index].Load()
				return nil
			})
			endpoints = append(endpoints, host+":1")
		}
		database := connectWithOnlyFirstEndpoint(s, endpoints...)
		defer database.Close()
		ownID := s.Admin.Meta.GetCluster().ClusterId
		for step, test := range []struct {
			clusterIDs [2]uint64
			isRefused  bool
		}{
			{[2]uint64{0, 0}, false}, {[2]uint64{ownID + 1, ownID + 1}, true}, {[2]uint64{ownID + 1, 0}, true},
			{[2]uint64{ownID + 1, ownID}, false}, {[2]uint64{ownID + 1, ownID + 1}, false}, // The majority is final.
		} {
			for index, clusterID := range test.clusterIDs {
				otherIDs[index].Store(clusterID)
			}
			s.Network.HealPartitions()
			time.Sleep(5 * time.Second)
			_, err := database.ExecuteBatch(s.WithTimeout(5*time.Second), client.SetValue([]byte("a"), nil))
			isRefused := errors.Is(err, client.ErrUnavailable) && strings.Contains(err.Error(), "belong to different clusters")
			if isRefused != test.isRefused || !isRefused && err != nil {
				s.T.Errorf("the write of step %d returned %v: expected is_refused=%t", step, err, test.isRefused)
			}
		}
	})
}
