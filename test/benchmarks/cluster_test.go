//go:build linux

package benchmarks

import (
	"context"
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/localcluster"
	"github.com/perkv/perkv/internal/nodehttp"
	"github.com/perkv/perkv/internal/process"
	"github.com/perkv/perkv/internal/testutil/testbinary"
	"github.com/perkv/perkv/internal/workload"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

var (
	executablePath = flag.String("perkv", "", "path of the perkv binary (default: build it)")
	basePort       = flag.Int("base-port", 0, "first port of the cluster (default: free ports)")
	storeMaxProcs  = flag.Int("store-max-procs", 2, "GOMAXPROCS of each store")
)

// clusterConfig holds what differs between the workloads. The zero value selects three stores of 4 GiB.
type clusterConfig struct {
	isUnreplicated bool
	hasGateway     bool
	memoryLimit    int64
	gcRetention    time.Duration
}

// cluster is a set of processes that stops with its benchmark, and a client of it.
type cluster struct {
	*client.Client
	options   localcluster.Options
	processes *localcluster.Cluster
}

func requireNoError(b *testing.B, err error) {
	b.Helper()
	if err != nil {
		b.Fatal(err)
	}
}

func startCluster(b *testing.B, config clusterConfig) *cluster {
	directory := b.TempDir()
	c := &cluster{options: localcluster.Options{
		Directory: filepath.Join(directory, "cluster"), Executable: *executablePath, MetaCount: 1, StoreCount: 3,
		BasePort: *basePort, StoreMemoryLimit: 4 << 30, StoreMaxProcs: *storeMaxProcs,
		Settings: &pb.ClusterSettings{GcRetentionMs: uint64(config.gcRetention.Milliseconds())},
	}}
	if config.isUnreplicated {
		c.options.StoreCount, c.options.Settings.ReplicaCount = 1, 1
	}
	if config.hasGateway {
		c.options.ServiceRoles = []string{localcluster.RoleGateway}
	}
	if config.memoryLimit != 0 {
		c.options.StoreMemoryLimit = config.memoryLimit
	}
	if *executablePath == "" {
		c.options.Executable = filepath.Join(directory, "perkv")
		requireNoError(b, testbinary.Build(c.options.Executable))
	}
	c.startNodes(b)
	b.Cleanup(func() { requireNoError(b, localcluster.KillNodes(c.processes.ListProcesses()...)) })
	var err error
	c.Client, err = client.NewClient(b.Context(), client.Config{Endpoints: c.processes.Endpoints})
	requireNoError(b, err)
	b.Cleanup(func() { _ = c.Close() })
	return c
}

// startNodes starts the nodes that are down, and returns once the cluster serves a write and a read.
func (c *cluster) startNodes(b *testing.B) {
	ctx, cancel := context.WithTimeout(b.Context(), 2*time.Minute)
	defer cancel()
	processes, _, err := localcluster.Start(ctx, c.options)
	requireNoError(b, err)
	c.processes = processes
}

func (c *cluster) listStores() (stores []*localcluster.Node) {
	for _, node := range c.processes.Nodes {
		if node.Role == localcluster.RoleStore {
			stores = append(stores, node)
		}
	}
	return stores
}

func (c *cluster) fetchServerCounters(ctx context.Context) map[string]map[string]float64 {
	var addresses []string
	for _, node := range c.processes.Nodes {
		addresses = append(addresses, node.HTTPAddress)
	}
	return nodehttp.NewClient(nil).FetchCounters(ctx, addresses, workload.ListServerSeries())
}

func (c *cluster) fetchServerCPU(ctx context.Context) map[string]time.Duration {
	cpuTimes := map[string]time.Duration{}
	for address, counters := range c.fetchServerCounters(ctx) {
		cpuTimes[address] = time.Duration(counters["process_cpu_seconds_total"] * float64(time.Second))
	}
	return cpuTimes
}

func (c *cluster) sumServerCPU(b *testing.B) (total time.Duration) {
	cpuTimes := c.fetchServerCPU(b.Context())
	if len(cpuTimes) != len(c.processes.Nodes) {
		b.Fatalf("%d nodes reported their CPU time: expected %d", len(cpuTimes), len(c.processes.Nodes))
	}
	for _, cpuTime := range cpuTimes {
		total += cpuTime
	}
	return total
}

// measureCost runs operation once, and reports its wall time and CPU time for each of its unitCount units.
func (c *cluster) measureCost(b *testing.B, unit string, unitCount int, operation func()) {
	serverCPU, clientCPU, start := c.sumServerCPU(b), process.GetCPUTime(), time.Now()
	operation()
	reportDuration := func(name string, duration time.Duration) {
		b.ReportMetric(float64(duration)/float64(time.Microsecond)/float64(unitCount), name+"-us/"+unit)
	}
	reportDuration("wall", time.Since(start))
	reportDuration("client", process.GetCPUTime()-clientCPU)
	reportDuration("server", c.sumServerCPU(b)-serverCPU)
	b.ReportMetric(0, "ns/op")
}

// runCase runs measureCost as a sub-benchmark.
func (c *cluster) runCase(b *testing.B, name, unit string, unitCount int, operation func(b *testing.B)) {
	isPassed := b.Run(name, func(b *testing.B) {
		if b.N > 1 {
			b.Fatal("the workloads have fixed sizes: set -benchtime 1x")
		}
		c.measureCost(b, unit, unitCount, func() { operation(b) })
	})
	if !isPassed {
		b.FailNow() // Later cases read what this one wrote.
	}
}

// runWalletProcess runs "perkv bench wallet", whose latencies do not include this process's garbage collections.
func (c *cluster) runWalletProcess(b *testing.B, flags ...string) *workload.Result {
	command := exec.CommandContext(b.Context(), c.options.Executable, append([]string{
		"bench", "wallet", "--json", "--quiet", "--endpoints", strings.Join(c.processes.Endpoints, ","),
	}, flags...)...)
	command.Stderr = os.Stderr
	output, err := command.Output()
	requireNoError(b, err)
	var result workload.Result
	if requireNoError(b, json.Unmarshal(output, &result)); result.ErrorCount > 0 {
		b.Fatalf("wallet mix had errors %q: expected none", result.Errors)
	}
	return &result
}
