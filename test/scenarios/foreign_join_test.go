package scenarios

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/admin"
	"github.com/perkv/perkv/internal/connection"
	"github.com/perkv/perkv/internal/node"
	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// In most tests of this file, the running cluster is the foreign one, and the intended cluster is down.

// joinScenario adds empty nodes with their own --join and --cluster-id.
type joinScenario struct {
	*scenario.Scenario
	joinAddresses []string // Of the nodes that start from now on. Nil keeps the endpoints of the running cluster.
	clusterID     uint64   // Of the same nodes.
}

func runJoinScenario(t *testing.T, metaCount int, script func(*joinScenario)) {
	j := &joinScenario{}
	config := testcluster.Config{MetaCount: metaCount, ConfigureNode: func(_ *testcluster.Node, nodeConfig *node.Config) {
		nodeConfig.ClusterID = j.clusterID
		if j.joinAddresses != nil {
			nodeConfig.JoinAddresses = j.joinAddresses
		}
	}}
	scenario.Run(t, config, func(s *scenario.Scenario) {
		j.Scenario = s
		script(j)
	})
}

func (j *joinScenario) getRunningClusterID() uint64 { return j.Admin.Meta.GetCluster().ClusterId }

func (j *joinScenario) addNode(role testcluster.Role) *testcluster.Node {
	added, err := j.AddNode(role)
	j.Require(err)
	return added
}

func (j *joinScenario) requireJoin(added *testcluster.Node) {
	j.T.Helper()
	_, err := j.GetNodeID(j.WithTimeout(30*time.Second), added)
	j.Require(err)
}

// requireWait checks that added stays out of the running cluster, and that its health has each of fragments.
func (j *joinScenario) requireWait(added *testcluster.Node, fragments ...string) {
	j.T.Helper()
	if nodeID, err := j.GetNodeID(j.WithTimeout(3*time.Second), added); err == nil {
		j.T.Fatalf("%s has node_id=%d: expected it to wait", added.Name, nodeID)
	}
	j.Require(added.GetExitError())
	for _, fragment := range fragments {
		if err := added.CheckHealth(); err == nil || !strings.Contains(err.Error(), fragment) {
			j.T.Fatalf("the health of %s is %v: expected %q in it", added.Name, err, fragment)
		}
	}
}

// startFakeMember serves response to the probes of meta members, and its Cluster to clients.
func (j *joinScenario) startFakeMember(host string, response *pb.ProbeMemberResponse) *transport.Server {
	const methodProbeMember = transport.FirstMetaPeerMethod
	server, err := transport.NewServer(transport.ServerConfig{Network: j.GetHostNetwork(host), Address: host + ":7400"})
	j.Require(err)
	transport.HandleFunc(server, methodProbeMember, func(_ context.Context, _ *pb.ProbeMemberRequest, reply *pb.ProbeMemberResponse) error {
		reply.ClusterId, reply.Genesis, reply.Cluster = response.ClusterId, response.Genesis, response.Cluster
		return nil
	})
	transport.HandleFunc(server, transport.MethodGetCluster, func(_ context.Context, _ *pb.Empty, reply *pb.GetClusterResponse) error {
		reply.ClusterId, reply.LeaderAddress = response.ClusterId, response.Cluster.LeaderAddress
		return nil
	})
	return server
}

// readValue connects with config and reads the key "a".
func (j *joinScenario) readValue(config client.Config) (value []byte, err error) {
	ctx := connection.WithNetwork(j.WithTimeout(5*time.Second), j.GetHostNetwork("reader"))
	database, err := client.NewClient(ctx, config)
	if err != nil {
		return nil, err
	}
	defer database.Close()
	_, err = database.RunTransaction(ctx, func(transaction *client.Transaction) (err error) {
		value, _, err = transaction.GetValue(ctx, []byte("a"))
		return err
	})
	return value, err
}

func (j *joinScenario) requireNoRead(config client.Config) {
	j.T.Helper()
	if value, err := j.readValue(config); !errors.Is(err, client.ErrUnavailable) {
		j.T.Fatalf("a read with %v returned %q and error %v: expected ErrUnavailable", config, value, err)
	}
}

func TestEmptyMetaMemberWaitsWhileOnlyAnotherClusterAnswers(t *testing.T) {
	t.Parallel()
	runJoinScenario(t, 3, func(j *joinScenario) {
		for _, ownAddresses := range [][]string{{"own1:7400", "own2:7400"}, {"own1:7400", "meta4:7400"}} {
			j.joinAddresses = append(ownAddresses, j.Endpoints[0]) // The second list has the address of the member itself.
			added := j.addNode(testcluster.RoleMeta)
			j.requireWait(added, "own1:7400 does not answer", admin.FormatClusterID(j.getRunningClusterID()), "--cluster-id")
			added.Kill()
		}
	})
}

func TestClientReadsNoForeignClusterThroughAnEmptyMember(t *testing.T) {
	t.Parallel()
	runJoinScenario(t, 3, func(j *joinScenario) {
		j.SetValues("foreign", "a")
		j.joinAddresses = []string{j.Endpoints[0], "own1:7400", "own2:7400"}
		added := j.addNode(testcluster.RoleMeta)
		defer added.Kill()
		_ = retry.WaitUntil(j.WithTimeout(5*time.Second), added.CheckHealth) // A member that joins serves within this time.
		j.requireNoRead(client.Config{Endpoints: []string{added.Address, "own1:7400", "own2:7400"}})
	})
}

func TestFoundersOfANewClusterFollowNoWrongAddress(t *testing.T) {
	t.Parallel()
	runJoinScenario(t, 3, func(j *joinScenario) {
		j.joinAddresses = []string{j.Endpoints[0], "meta3:7400", "meta4:7400"}
		first, second := j.addNode(testcluster.RoleMeta), j.addNode(testcluster.RoleMeta)
		defer first.Kill()
		defer second.Kill()
		j.requireWait(first, second.Address+" is empty")
		j.requireWait(second, first.Address+" is empty")
	})
}

// The first member has lost its disk and waits for its peers. The second belongs to a new cluster, and lists it by mistake.
func TestInitOfAnotherClusterTakesNoWaitingMember(t *testing.T) {
	t.Parallel()
	runJoinScenario(t, 1, func(j *joinScenario) {
		j.joinAddresses = []string{"own1:7400", "own2:7400"}
		waiting := j.addNode(testcluster.RoleMeta)
		defer waiting.Kill()
		j.joinAddresses = []string{waiting.Address}
		founder := j.addNode(testcluster.RoleMeta)
		defer founder.Kill()
		pool := transport.NewPool(transport.PoolConfig{Network: j.GetHostNetwork("operator")})
		defer pool.Close()
		err := pool.GetPeer(founder.Address, transport.LaneRequest).Call(
			j.Context, transport.MethodInit, &pb.InitRequest{}, &pb.GetClusterResponse{}, time.Minute)
		if err == nil || !strings.Contains(err.Error(), "does not answer") {
			j.T.Fatalf("init returned %v: expected an error that names a peer of %s", err, waiting.Name)
		}
	})
}

func TestSingleMetaMemberGrowsOnceBothNewMembersRun(t *testing.T) {
	t.Parallel()
	runJoinScenario(t, 1, func(j *joinScenario) {
		j.joinAddresses = []string{j.Endpoints[0], "meta1:7400", "meta2:7400"}
		first := j.addNode(testcluster.RoleMeta)
		j.requireWait(first, "meta2:7400 does not answer")
		j.requireJoin(j.addNode(testcluster.RoleMeta))
		j.requireJoin(first)
	})
}

// The members of the intended cluster name a leader whose address the running cluster has taken.
func TestReusedLeaderAddressLeadsIntoNoOtherCluster(t *testing.T) {
	t.Parallel()
	runJoinScenario(t, 3, func(j *joinScenario) {
		j.SetValues("foreign", "a")
		ownID := j.getRunningClusterID() + 1
		leaderAddress := j.WaitForStatus(func(*pb.GetStatusResponse) bool { return true }).OracleLeaderAddress
		for _, host := range []string{"own1", "own2"} {
			defer j.startFakeMember(host, &pb.ProbeMemberResponse{
				ClusterId: ownID, Genesis: &pb.Genesis{ClusterId: ownID, Settings: &pb.ClusterSettings{}},
				Cluster: &pb.GetClusterResponse{LeaderAddress: leaderAddress},
			}).Close()
		}
		j.joinAddresses = []string{"own1:7400", "own2:7400"}
		j.requireNoRead(client.Config{Endpoints: j.joinAddresses})
		store, member := j.addNode(testcluster.RoleStore), j.addNode(testcluster.RoleMeta)
		defer store.Kill()
		defer member.Kill()
		j.requireWait(store)
		j.requireWait(member, "differs from cluster id")
	})
}

func TestClusterIDOverridesTheJoinAddresses(t *testing.T) {
	t.Parallel()
	for _, role := range []testcluster.Role{testcluster.RoleMeta, testcluster.RoleStore} {
		t.Run(fmt.Sprint(role), func(t *testing.T) {
			runJoinScenario(t, 3, func(j *joinScenario) {
				j.clusterID = j.getRunningClusterID() + 1
				added := j.addNode(role) // Every join address belongs to the running cluster.
				if j.requireWait(added); role == testcluster.RoleMeta {
					j.requireWait(added, admin.FormatClusterID(j.clusterID), "belong to another cluster")
				}
				added.Kill()

				j.joinAddresses, j.clusterID = []string{j.Endpoints[0], "down1:7400", "down2:7400"}, j.getRunningClusterID()
				j.Require(added.Start())
				j.requireJoin(added)
				j.Require(added.Stop())

				j.clusterID++
				if err := added.Start(); err == nil || !strings.Contains(err.Error(), "but --cluster-id is") {
					j.T.Fatalf("a start with another cluster id returned %v: expected an error that names the flag", err)
				}
				j.clusterID--
				j.Require(added.Start())
			})
		})
	}
}

func TestClientWithAClusterIDUsesOnlyThatCluster(t *testing.T) {
	t.Parallel()
	runJoinScenario(t, 3, func(j *joinScenario) {
		j.SetValues("own", "a")
		otherID := j.getRunningClusterID() + 1
		j.requireNoRead(client.Config{Endpoints: j.Endpoints, ClusterID: admin.FormatClusterID(otherID)})

		for _, host := range []string{"other1", "other2"} {
			defer j.startFakeMember(host, &pb.ProbeMemberResponse{ClusterId: otherID, Cluster: &pb.GetClusterResponse{}}).Close()
		}
		config := client.Config{
			Endpoints: []string{"other1:7400", "other2:7400", j.Endpoints[0]},
			ClusterID: " " + strings.ToUpper(admin.FormatClusterID(j.getRunningClusterID())) + "\n",
		}
		if value, err := j.readValue(config); err != nil || string(value) != "own" {
			j.T.Fatalf("a read beside a majority of foreign endpoints returned %q and error %v: expected \"own\"", value, err)
		}
		for _, config.ClusterID = range []string{"abc", "0000000000000000", "0123456789abcdeg"} {
			if _, err := j.readValue(config); !errors.Is(err, client.ErrInvalidArgument) {
				j.T.Errorf("ClusterID=%q gave %v: expected ErrInvalidArgument", config.ClusterID, err)
			}
		}
	})
}
