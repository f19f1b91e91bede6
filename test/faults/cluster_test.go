package faults

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/admin"
	"github.com/perkv/perkv/internal/nodehttp"
	"github.com/perkv/perkv/internal/retry"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const (
	defaultMetaCount = 3
	// recoveryTimeout bounds the return to full replication after the last fault, on a busy machine.
	recoveryTimeout = 3 * time.Minute
)

type clusterConfig struct {
	metaCount         int // Default defaultMetaCount.
	storeCount        int
	zoneCount         int // 0 starts the nodes without zones.
	settings          *pb.ClusterSettings
	memoryLimit       int64
	maxProcs          int
	cpuList           string // For taskset. Empty leaves the affinity unchanged.
	hasProxies        bool
	hasPreviousBinary bool // The nodes start with -previous-perkv.
}

// cluster is a set of child processes that ends with its test.
type cluster struct {
	t         *testing.T
	config    clusterConfig
	directory string
	endpoints []string
	nodes     []*node       // The meta members, then the stores.
	network   *proxyNetwork // Nil without proxies.
	session   *admin.Session
	tasks     sync.WaitGroup
	isClosed  atomic.Bool
}

func startCluster(t *testing.T, config clusterConfig) *cluster {
	directory, err := os.MkdirTemp(*outputDirectory, "perkv-faults-") //nolint:usetesting // A failure keeps it.
	requireNoError(t, "create the cluster directory", err)
	config.metaCount = cmp.Or(config.metaCount, defaultMetaCount)
	c := &cluster{t: t, config: config, directory: directory}
	t.Cleanup(c.closeCluster)
	if config.hasProxies {
		c.network = &proxyNetwork{cluster: c, ctx: t.Context()}
	}
	for index := range config.metaCount {
		c.nodes = append(c.nodes, &node{cluster: c, role: roleMeta, name: fmt.Sprint(roleMeta, index)})
	}
	for index := range config.storeCount {
		c.nodes = append(c.nodes, &node{cluster: c, role: roleStore, name: fmt.Sprint(roleStore, index)})
	}
	for index, n := range c.nodes {
		if config.zoneCount > 0 {
			n.zone = fmt.Sprint("zone", index%config.zoneCount)
		}
		if config.hasProxies {
			n.address, err = c.network.startProxy(n)
		} else {
			n.address, err = findFreeAddress()
		}
		requireNoError(t, "allocate a port", err)
		if n.role == roleMeta {
			c.endpoints = append(c.endpoints, n.address)
		}
	}
	for _, n := range c.nodes {
		n.hasPreviousBinary.Store(config.hasPreviousBinary)
		n.startProcess()
	}
	ctx, cancel := context.WithTimeout(t.Context(), recoveryTimeout)
	defer cancel()
	_, err = admin.InitCluster(ctx, c.endpoints, nil, config.settings)
	requireNoError(t, "initialize the cluster", err)
	c.session, err = admin.OpenSession(ctx, c.endpoints, nil)
	requireNoError(t, "open the admin session", err)
	c.waitUntilHealthy()
	return c
}

func (c *cluster) closeCluster() {
	c.isClosed.Store(true)
	if c.session != nil {
		c.session.Close()
	}
	for _, n := range c.nodes {
		n.stopProcess(syscall.SIGKILL)
	}
	c.tasks.Wait()
	if c.t.Failed() {
		c.t.Logf("data, logs and histories are in %s", c.directory)
	} else {
		requireNoError(c.t, "remove the cluster directory", os.RemoveAll(c.directory))
	}
}

func (c *cluster) listMetaMembers() []*node { return c.nodes[:c.config.metaCount] }

func (c *cluster) listStores() []*node { return c.nodes[c.config.metaCount:] }

func (c *cluster) listNodes(role string) []*node {
	if role == roleMeta {
		return c.listMetaMembers()
	}
	return c.listStores()
}

func (c *cluster) findNode(address string) *node {
	if index := slices.IndexFunc(c.nodes, func(n *node) bool { return n.address == address }); index >= 0 {
		return c.nodes[index]
	}
	return nil
}

func (c *cluster) newClient() *client.Client {
	database, err := client.NewClient(c.t.Context(), client.Config{Endpoints: c.endpoints})
	requireNoError(c.t, "connect a client", err)
	c.t.Cleanup(func() { database.Close() })
	return database
}

// runCommand returns the standard output of a command of the current binary. The error includes its standard error.
func (c *cluster) runCommand(ctx context.Context, arguments ...string) ([]byte, error) {
	output, err := exec.CommandContext(ctx, *executablePath, append(arguments, "--endpoints", strings.Join(c.endpoints, ","))...).Output()
	if exit, hasExited := errors.AsType[*exec.ExitError](err); hasExited {
		err = fmt.Errorf("perkv %v: %w: %s", arguments, err, exit.Stderr)
	}
	return output, err
}

func (c *cluster) waitUntil(description string, check func(context.Context) error) {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), recoveryTimeout)
	defer cancel()
	requireNoError(c.t, "wait until "+description, retry.WaitUntil(ctx, func() error { return check(ctx) }))
}

// waitUntilHealthy waits until every node serves under one id, and every range is led and fully replicated.
func (c *cluster) waitUntilHealthy() (status *admin.Status) {
	c.t.Helper()
	c.waitUntil("the cluster is healthy", func(ctx context.Context) (err error) {
		if status, err = c.session.GetStatus(ctx); err != nil {
			return err
		}
		if !status.IsDirectoryComplete || status.UnavailableRangeCount+status.UnderReplicatedRangeCount > 0 ||
			status.GrowingRangeCount+status.ShrinkingRangeCount > 0 || len(status.ListNodes()) != len(c.nodes) {
			return fmt.Errorf("status is %+v", status)
		}
		for _, member := range status.ListNodes() {
			running := c.findNode(member.Address).process.Load()
			if member.State != admin.StateUp || running == nil || running.httpAddress != member.HTTPAddress {
				return fmt.Errorf("node is %+v", member)
			}
			health, err := nodehttp.NewClient(nil).FetchHealth(ctx, member.HTTPAddress)
			if err != nil || !health.IsHealthy {
				return fmt.Errorf("%s is not healthy: reason=%q error=%v", c.findNode(member.Address).name, health.Reason, err)
			}
		}
		return nil
	})
	return status
}

// checkReplicas compares the replicas of every range. It repeats only a check that could not run.
func (c *cluster) checkReplicas() {
	c.t.Helper()
	for key := []byte{}; ; {
		var check admin.RangeCheck
		c.waitUntil("every voter has produced a checksum", func(ctx context.Context) (err error) {
			if check, err = c.session.CheckRange(ctx, key); err != nil || check.IsConsistent {
				return err
			}
			checksums := map[string]bool{}
			for _, replica := range check.Replicas {
				checksums[replica.Checksum] = true
			}
			if delete(checksums, ""); len(checksums) > 1 {
				c.t.Fatalf("replicas differ: %+v", check)
			}
			return fmt.Errorf("check is %+v", check)
		})
		if key = check.NextKey; len(key) == 0 {
			return
		}
	}
}
