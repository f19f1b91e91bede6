// Package testcluster runs a whole cluster in one process, on in-memory disks, and injects faults into it.
//
// RunSimulated uses virtual time and an in-memory network. StartLoopback and Start use real time and loopback TCP.
// A crash cuts the node's network first and then clones its disk, so nothing that the dead process still does is seen.
package testcluster

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/connection"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/meta/state"
	"github.com/perkv/perkv/internal/node"
	"github.com/perkv/perkv/internal/retry"
	_ "github.com/perkv/perkv/internal/testutil/pebblepool" // Stores write tables inside bubbles.
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const (
	startTimeout   = time.Minute
	printedLogSize = 64 << 10
	// AdminHost is the simulated host of Cluster.Admin. Nodes are on hosts such as "meta0" and "store2".
	AdminHost = "admin"
)

// Config describes a cluster. The zero value selects 3 meta members, 3 stores and the default settings.
type Config struct {
	MetaCount, StoreCount int
	Settings              *pb.ClusterSettings
	IsUnfinalized         bool // The cluster starts at the previous release's cluster version, until FinalizeUpgrade.
	Seed                  uint64
	SyncDelay             time.Duration // Mean duration of a log sync.
	LogLevel              slog.Level
	LogOutput             io.Writer // If not nil, receives the log instead of the buffer that GetLogs returns.
	// Network selects a simulated network, which requires a synctest bubble. Nil selects loopback TCP, except that
	// RunSimulated creates a network with a round trip of about 1 ms.
	Network *simnet.Network
	// ConfigureNode, if not nil, adjusts the configuration before each start of a node.
	ConfigureNode func(n *Node, config *node.Config)
}

// Cluster is safe for concurrent use.
type Cluster struct {
	Network   *simnet.Network        // Nil on loopback TCP.
	Endpoints []string               // The addresses of the initial meta members.
	Admin     *connection.Connection // For requests below the client API.
	Logger    *slog.Logger           // Writes to the log that GetLogs returns.

	config    Config
	logs      logBuffer
	processes sync.WaitGroup

	mutex   sync.Mutex
	nodes   []*Node
	clients []*client.Client
}

// RunSimulated calls test with a serving cluster, inside a synctest bubble. If it fails, the node logs are printed.
func RunSimulated(t *testing.T, config Config, test func(*testing.T, *Cluster)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		if config.Network == nil {
			config.Network = simnet.New(config.Seed)
			config.Network.SetDefaultLink(simnet.Link{Latency: 400 * time.Microsecond, Jitter: 200 * time.Microsecond})
		}
		test(t, startForTest(t, config))
	})
}

// StartLoopback returns a serving cluster on loopback TCP that ends with t. If t fails, the node logs are printed.
func StartLoopback(t testing.TB, config Config) *Cluster {
	t.Helper()
	return startForTest(t, config)
}

func startForTest(t testing.TB, config Config) *Cluster {
	t.Helper()
	c, err := Start(config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("end of the cluster log:\n%s", c.GetLogs(printedLogSize))
		}
		c.Close()
	})
	return c
}

// Start starts the nodes, initializes the cluster and waits until it is healthy. The caller must call Close.
func Start(config Config) (*Cluster, error) {
	c := &Cluster{Network: config.Network, config: config}
	c.logs.output = config.LogOutput
	c.Logger = slog.New(slog.NewTextHandler(&c.logs, &slog.HandlerOptions{Level: config.LogLevel}))
	if err := c.startNodes(); err != nil {
		err = fmt.Errorf("start the test cluster: %w\n%s", err, c.GetLogs(printedLogSize))
		c.Close()
		return nil, err
	}
	return c, nil
}

func (c *Cluster) startNodes() error {
	ctx, cancel := context.WithTimeout(context.Background(), startTimeout)
	defer cancel()
	for range cmp.Or(c.config.MetaCount, 3) {
		n, err := c.createNode(RoleMeta)
		if err != nil {
			return err
		}
		c.Endpoints = append(c.Endpoints, n.Address)
	}
	for _, n := range c.ListNodes() {
		if err := n.Start(); err != nil {
			return err
		}
	}
	for range cmp.Or(c.config.StoreCount, 3) {
		if _, err := c.AddNode(RoleStore); err != nil {
			return err
		}
	}
	if err := c.initializeCluster(ctx); err != nil {
		return err
	}
	if err := c.WaitUntilHealthy(ctx); err != nil {
		return err
	}
	return c.waitForWitnesses(ctx)
}

// waitForWitnesses waits until the committee is complete, so that the effect of a store's failure on meta is reproducible.
func (c *Cluster) waitForWitnesses(ctx context.Context) error {
	return retry.WaitUntil(ctx, func() error {
		status, err := c.GetStatus(ctx)
		if err != nil {
			return err
		}
		expectedCount := min(len(status.Stores), state.MaxWitnessCount)
		witnesses := slices.DeleteFunc(status.Stores, func(store *pb.NodeStatus) bool { return !store.IsWitness })
		if len(witnesses) != expectedCount {
			return fmt.Errorf("witness_count=%d: expected %d", len(witnesses), expectedCount)
		}
		return nil
	})
}

func (c *Cluster) initializeCluster(ctx context.Context) error {
	pool := transport.NewPool(transport.PoolConfig{Network: c.GetHostNetwork(AdminHost)})
	defer pool.Close()
	return retry.WaitUntil(ctx, func() error {
		request := &pb.InitRequest{Settings: c.config.Settings, MaxClusterVersion: c.getInitialVersion()}
		peer := pool.GetPeer(c.Endpoints[0], transport.LaneRequest)
		err := peer.Call(ctx, transport.MethodInit, request, &pb.GetClusterResponse{}, 0)
		if err == nil || kv.HasCode(err, pb.Code_CODE_KEY_EXISTS) {
			c.Admin, err = connection.Open(ctx, c.GetHostNetwork(AdminHost), nil, c.Endpoints)
		}
		return err
	})
}

func (c *Cluster) createNode(role Role) (*Node, error) {
	n := &Node{Role: role, cluster: c, disk: vfs.NewCrashableMem()}
	n.SetSyncDelay(c.config.SyncDelay)
	if c.Network == nil {
		var err error
		if n.port, err = reservePort(); err != nil {
			return nil, err
		}
		n.Address = n.port.socket.Addr().String()
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	n.Name = fmt.Sprint(role, len(filterNodes(c.nodes, role)))
	n.Address = cmp.Or(n.Address, n.Name+":7400")
	c.nodes = append(c.nodes, n)
	return n, nil
}

// AddNode starts a new store or meta member with an empty disk. It joins the cluster by itself.
func (c *Cluster) AddNode(role Role) (*Node, error) {
	n, err := c.createNode(role)
	if err != nil {
		return nil, err
	}
	return n, n.Start()
}

// ListNodes returns every node, running or not, in the order of creation.
func (c *Cluster) ListNodes() []*Node {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.nodes)
}

// ListStores is ListNodes for the stores.
func (c *Cluster) ListStores() []*Node { return filterNodes(c.ListNodes(), RoleStore) }

// ListMetaMembers is ListNodes for the meta members.
func (c *Cluster) ListMetaMembers() []*Node { return filterNodes(c.ListNodes(), RoleMeta) }

func filterNodes(nodes []*Node, role Role) []*Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n *Node) bool { return n.Role != role })
}

// FindNode returns the node that listens on address, or nil.
func (c *Cluster) FindNode(address string) *Node {
	for _, n := range c.ListNodes() {
		if n.Address == address {
			return n
		}
	}
	return nil
}

// GetHostNetwork returns the network of a process other than a node. On loopback TCP, hostName has no effect.
func (c *Cluster) GetHostNetwork(hostName string) transport.Network {
	if c.Network == nil {
		return transport.TCPNetwork{}
	}
	return c.Network.GetHost(hostName)
}

// NewClient returns a client on the simulated host hostName, with its own connections. Close closes it.
func (c *Cluster) NewClient(ctx context.Context, hostName string) (*client.Client, error) {
	ctx = connection.WithNetwork(ctx, c.GetHostNetwork(hostName))
	database, err := client.NewClient(ctx, client.Config{Endpoints: c.Endpoints})
	if err == nil {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.clients = append(c.clients, database)
	}
	return database, err
}

// MustNewClient is NewClient on the host "client". It fails t on an error.
func (c *Cluster) MustNewClient(t testing.TB) *client.Client {
	t.Helper()
	database, err := c.NewClient(t.Context(), "client")
	if err != nil {
		t.Fatal(err)
	}
	return database
}

// Close closes the clients, kills the nodes and waits for every goroutine.
func (c *Cluster) Close() {
	for _, database := range c.clients {
		database.Close()
	}
	if c.Admin != nil {
		c.Admin.Close()
	}
	for _, n := range c.ListNodes() {
		n.Kill()
		if n.port != nil {
			n.port.releasePort()
		}
	}
	c.processes.Wait()
}
