package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/alecthomas/kong"

	"github.com/perkv/perkv/internal/localcluster"
)

const defaultReplicaCount = 3

type clusterCommand struct {
	Start clusterStartCommand `cmd:"" help:"Create a local cluster, or start its nodes that are down."`
	Stop  clusterStopCommand  `cmd:"" help:"Stop the nodes of a local cluster and keep their data."`
}

type clusterStartCommand struct {
	Directory  string `required:"" type:"path" placeholder:"DIR" help:"Directory of the data, logs and cluster.json."`
	StoreCount int    `default:"3" help:"Number of stores."`
	MetaCount  int    `default:"3" help:"Number of meta members: 3 or 5, or 1 without failover."`
	BasePort   int    `default:"7400" help:"First of the consecutive ports, two for each node. 0 selects free ports."`
	settingsFlags
	MemoryLimit    byteSize      `placeholder:"SIZE" help:"Of each store. Default: an equal share of half the memory."`
	MetaMaxProcs   int           `placeholder:"COUNT" help:"GOMAXPROCS of each meta member. Default: 2 to 4."`
	StoreMaxProcs  int           `placeholder:"COUNT" help:"GOMAXPROCS of each store. Default: about its share of the cores."`
	CertsDirectory string        `type:"path" placeholder:"DIR" help:"Output of 'perkv certs create'. Enables TLS."`
	Timeout        time.Duration `default:"2m" help:"Limit on the wait for the cluster to serve."`
	Gateway        bool          `default:"true" negatable:"" help:"Also run a gateway, on the next port."`
	TiKV           bool          `name:"tikv" help:"Also run a front end for TiKV clients, listed in tikv_endpoints."`
	outputFlags

	serviceRoles []string
}

func (c *clusterStartCommand) startCluster(ctx context.Context) (*localcluster.Cluster, []*localcluster.Node, error) {
	settings, err := c.buildSettings()
	if err != nil {
		return nil, nil, err
	}
	settings.ReplicaCount = cmp.Or(settings.ReplicaCount, uint32(min(max(c.StoreCount, 1), defaultReplicaCount)))
	executable, err := os.Executable()
	if err != nil {
		return nil, nil, err
	}
	ctx, cancel := context.WithTimeoutCause(ctx, c.Timeout, fmt.Errorf("not serving after --timeout (%s)", c.Timeout))
	defer cancel()
	return localcluster.Start(ctx, localcluster.Options{
		Directory: c.Directory, Executable: executable, MetaCount: c.MetaCount, StoreCount: c.StoreCount,
		BasePort: c.BasePort, Settings: settings, StoreMemoryLimit: int64(c.MemoryLimit),
		MetaMaxProcs: c.MetaMaxProcs, StoreMaxProcs: c.StoreMaxProcs,
		CertsDirectory: c.CertsDirectory, ServiceRoles: c.serviceRoles,
	})
}

func (c *clusterStartCommand) Run(ctx context.Context, command *kong.Context) error {
	if c.Gateway {
		c.serviceRoles = append(c.serviceRoles, localcluster.RoleGateway)
	}
	if c.TiKV {
		c.serviceRoles = append(c.serviceRoles, localcluster.RoleTiKV)
	}
	existing, loadErr := localcluster.Load(c.Directory)
	if loadErr == nil {
		if err := c.adoptRecordedFlags(existing, listGivenFlags(command)); err != nil {
			return err
		}
		fmt.Fprintf(os.Stderr, "%s holds a cluster: its recorded nodes and settings apply.\n", c.Directory)
	}
	cluster, startedNodes, err := c.startCluster(ctx)
	if err == nil && loadErr == nil {
		err = c.checkSettingFlags(ctx, cluster)
	}
	if err != nil {
		return err
	}
	return c.printReport(cluster, func(writer io.Writer) {
		fmt.Fprintln(writer, "NAME\tID\tADDRESS\tHTTP\tPID\tSTATE")
		for _, node := range cluster.ListProcesses() {
			state := "already running"
			if node.IsRemoved {
				state = "removed"
			} else if node.StartError != "" {
				state = "failed: " + node.StartError
			} else if slices.Contains(startedNodes, node) {
				state = "started"
			}
			nodeID := "-"
			if node.NodeID != 0 {
				nodeID = fmt.Sprint(node.NodeID)
			}
			fmt.Fprintf(writer, "%s\t%s\t%s\t%s\t%d\t%s\n", node.Name, nodeID, node.Address, node.HTTPAddress, node.PID, state)
		}
		fmt.Fprintf(writer, "\nDashboard: %s\nThe cluster is serving. To connect:\n  export PERKV_ENDPOINTS=%s\n",
			cluster.GetDashboardURL(), strings.Join(cluster.Endpoints, ","))
		if cluster.CertsDirectory != "" {
			fmt.Fprintf(writer, "  export PERKV_CERTS_DIRECTORY=%s\n", quoteShellWord(cluster.CertsDirectory))
		}
	})
}

type clusterStopCommand struct {
	Directory string `required:"" type:"path" placeholder:"DIR" help:"Directory of the cluster."`
	outputFlags
}

func (c *clusterStopCommand) Run() error {
	stoppedCount, err := localcluster.Stop(c.Directory)
	if err != nil {
		return err
	}
	return c.printLine(map[string]int{"stopped_count": stoppedCount}, "Stopped %d nodes.", stoppedCount)
}
