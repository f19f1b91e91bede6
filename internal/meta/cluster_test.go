package meta

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"os"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/node"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/transport"
	"github.com/perkv/perkv/internal/version"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// testCluster runs meta members on a simulated network, with fake stores.
type testCluster struct {
	*testing.T
	network     *simnet.Network
	pool        *transport.Pool
	members     []*testMember
	clusterID   uint64
	clockOffset atomic.Int64
	lastTS      kv.Timestamp
	ranges      *fakeRanges
}

type testMember struct {
	cluster       *testCluster
	host, address string
	joinAddresses []string
	disk          *vfs.MemFS
	server        *Server
	cancel        context.CancelFunc
	result        chan error // Nil while the member is stopped.

	pausedWallTime atomic.Pointer[time.Time] // If it is not nil, the member's wall clock stands at it.
}

// runCluster calls test with memberCount empty members that list each other.
func runCluster(t *testing.T, memberCount int, test func(c *testCluster)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := &testCluster{T: t, network: simnet.New(1)}
		c.network.SetDefaultLink(simnet.Link{Latency: 200 * time.Microsecond, Jitter: 100 * time.Microsecond})
		c.pool = transport.NewPool(transport.PoolConfig{Network: c.network.GetHost("client")})
		c.ranges = newFakeRanges(c)
		defer func() {
			c.ranges.stopStores()
			for _, m := range c.members {
				m.crashProcess()
			}
			c.pool.Close()
		}()
		var addresses []string
		for index := range memberCount {
			addresses = append(addresses, fmt.Sprintf("meta%d:1", index))
		}
		for range memberCount {
			c.addMember(addresses...)
		}
		test(c)
	})
}

func (c *testCluster) addMember(joinAddresses ...string) *testMember {
	host := fmt.Sprint("meta", len(c.members))
	m := &testMember{
		cluster:       c,
		host:          host,
		address:       host + ":1",
		joinAddresses: joinAddresses,
		disk:          vfs.NewCrashableMem(),
	}
	c.members = append(c.members, m)
	m.startProcess()
	return m
}

func (m *testMember) startProcess() {
	c := m.cluster
	config := node.Config{
		FS: m.disk, Network: c.network.GetHost(m.host), DataDirectory: "/data", ListenAddress: m.address,
		JoinAddresses: m.joinAddresses, MemoryLimit: 32 << 20,
		GetWallTime: func() time.Time {
			if pausedTime := m.pausedWallTime.Load(); pausedTime != nil {
				return *pausedTime
			}
			return time.Now().Add(time.Duration(c.clockOffset.Load()))
		},
	}
	if os.Getenv("PERKV_TEST_LOG") != "" {
		config.Logger = slog.New(slog.NewTextHandler(c.Output(), nil)).With("host", m.host)
	}
	server, err := NewServer(config)
	c.requireSuccess(err)
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error, 1)
	m.server, m.cancel, m.result = server, cancel, result
	go func() { result <- server.Run(ctx) }()
}

// stopProcess shuts the member down gracefully.
func (m *testMember) stopProcess() {
	m.cancel()
	m.cluster.requireSuccess(<-m.result)
	m.result = nil
}

// crashProcess cuts the member's power: only synced writes remain.
func (m *testMember) crashProcess() {
	if m.result != nil {
		m.cluster.network.CrashHost(m.host, simnet.CrashWithResets)
		disk := m.copyDisk()
		m.cancel()
		if err := <-m.result; err != nil {
			m.cluster.Logf("%s had stopped: %v", m.host, err)
		}
		m.disk, m.result = disk, nil
	}
}

func (m *testMember) copyDisk() *vfs.MemFS { return m.disk.CrashClone(vfs.CrashCloneCfg{}) }

func (m *testMember) getNodeID() kv.NodeID { return m.server.directory.GetIdentity().NodeID }

func (m *testMember) callMethod(method transport.Method, request, response transport.Message) error {
	peer := m.cluster.pool.GetPeer(m.address, transport.LaneRequest)
	return peer.Call(context.Background(), method, request, response, time.Minute)
}

func (c *testCluster) requireSuccess(err error) {
	c.Helper()
	if err != nil {
		c.Fatal(err)
	}
}

func (c *testCluster) requireCode(err error, code pb.Code) {
	c.Helper()
	if !kv.HasCode(err, code) {
		c.Fatalf("error=%v, expected %s", err, code)
	}
}

func (c *testCluster) waitUntil(description string, timeout time.Duration, isDone func() bool) {
	c.Helper()
	for deadline := time.Now().Add(timeout); !isDone(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			c.Fatalf("timeout=%s while waiting until %s", timeout, description)
		}
	}
}

func (c *testCluster) initializeCluster(settings *pb.ClusterSettings) {
	c.Helper()
	response := &pb.GetClusterResponse{}
	c.requireSuccess(
		c.members[len(c.members)-1].callMethod(transport.MethodInit, &pb.InitRequest{Settings: settings}, response),
	)
	c.clusterID = response.ClusterId
	c.pool.SetClusterID(c.clusterID)
}

// callAnyMember tries each address once, and returns the first answer of a leader.
func callAnyMember(
	pool *transport.Pool,
	addresses []string,
	method transport.Method,
	request, response transport.Message,
) (isAnswered bool, err error) {
	addNodeVersion(request)
	for _, address := range addresses {
		err = pool.GetPeer(
			address,
			transport.LaneRequest,
		).Call(
			context.Background(),
			method,
			request,
			response,
			10*time.Second,
		)
		if !kv.HasCode(err, pb.Code_CODE_NOT_LEADER) && !kv.HasCode(err, pb.Code_CODE_NOT_SENT) &&
			!kv.HasCode(err, pb.Code_CODE_OUTCOME_UNKNOWN) {
			return true, err
		}
	}
	return false, err
}

func (c *testCluster) listAddresses() (addresses []string) {
	for _, m := range c.members {
		addresses = append(addresses, m.address)
	}
	return addresses
}

func (c *testCluster) callLeader(method transport.Method, request, response transport.Message) (err error) {
	c.Helper()
	c.waitUntil("a leader answers", 20*time.Second, func() (isAnswered bool) {
		isAnswered, err = callAnyMember(c.pool, c.listAddresses(), method, request, response)
		return isAnswered
	})
	return err
}

// addNodeVersion makes a node's request come from this build, unless it has a version.
func addNodeVersion(request transport.Message) {
	latest := version.NewNodeVersion(version.Latest)
	switch request := request.(type) {
	case *pb.RegisterStoreRequest:
		request.Version = cmp.Or(request.Version, latest)
	case *pb.NodeRegistration:
		request.Version = cmp.Or(request.Version, latest)
	case *pb.StoreHeartbeatRequest:
		request.Statistics = cmp.Or(request.Statistics, &pb.StoreStatistics{})
		request.Statistics.Version = cmp.Or(request.Statistics.Version, latest)
	}
}

// getTimestamp fails the test unless the timestamp exceeds all earlier ones.
func (c *testCluster) getTimestamp() kv.Timestamp {
	c.Helper()
	response := &pb.GetTimestampsResponse{}
	c.requireSuccess(c.callLeader(transport.MethodGetTimestamps, &pb.GetTimestampsRequest{Count: 1}, response))
	if response.LastTs <= c.lastTS {
		c.Fatalf("timestamp=%d follows %d", response.LastTs, c.lastTS)
	}
	c.lastTS = response.LastTs
	return c.lastTS
}

func (c *testCluster) getStatus() *pb.GetStatusResponse {
	c.Helper()
	response := &pb.GetStatusResponse{}
	c.requireSuccess(c.callLeader(transport.MethodGetStatus, &pb.Empty{}, response))
	return response
}

func (c *testCluster) waitForStatus(
	description string,
	timeout time.Duration,
	isDone func(*pb.GetStatusResponse) bool,
) {
	c.Helper()
	c.waitUntil(description, timeout, func() bool { return isDone(c.getStatus()) })
}

// findMembers returns the leader and the other members.
func (c *testCluster) findMembers() (leader *testMember, followers []*testMember) {
	c.Helper()
	address := c.getStatus().OracleLeaderAddress
	for _, m := range c.members {
		if m.address == address {
			leader = m
		} else {
			followers = append(followers, m)
		}
	}
	return leader, followers
}

// failOver crashes the leader, and restarts it once another member serves.
func (c *testCluster) failOver() {
	c.Helper()
	leader, _ := c.findMembers()
	leader.crashProcess()
	c.getTimestamp()
	leader.startProcess()
	c.waitUntil("the member is healthy", 15*time.Second, func() bool { return leader.server.CheckHealth() == nil })
}

// waitForVoters waits until the meta group has exactly voterCount healthy voters.
func (c *testCluster) waitForVoters(voterCount int) {
	c.Helper()
	c.waitUntil(fmt.Sprint("the group has ", voterCount, " healthy voters"), 30*time.Second, func() bool {
		healthyCount := 0
		for _, m := range c.members {
			if running := m.server.member.Load(); running != nil && m.server.CheckHealth() == nil {
				membership := running.machine.getState().Membership
				if isVoter(membership, running.nodeID) && len(kv.ListReplicas(membership)) == voterCount {
					healthyCount++
				}
			}
		}
		return healthyCount == voterCount && len(c.getStatus().MetaMembers) == voterCount
	})
}
