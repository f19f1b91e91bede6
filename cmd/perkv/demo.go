package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/perkv/perkv/internal/admin"
	"github.com/perkv/perkv/internal/localcluster"
	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/workload"
)

const (
	demoMetaCount        = 3
	demoStoreCount       = 3
	demoRatePerCore      = 250
	demoStoreMemoryLimit = 512 << 20
	demoStartTimeout     = time.Minute
	demoOperationTimeout = 20 * time.Second
)

type demoCommand struct {
	WalletCount int64         `default:"100000" help:"Number of wallets."`
	Rate        float64       `placeholder:"RATE" help:"Transfers per second. Default: 250 for each core, up to 8000."`
	Duration    time.Duration `default:"40s" help:"Time for which the mix runs."`
	KeepRunning bool          `help:"After the run, keep the cluster and its dashboard up until Ctrl-C."`
	outputFlags
}

func (c *demoCommand) Run(ctx context.Context) (err error) {
	config := workload.Config{
		WalletCount: c.WalletCount, Duration: c.Duration, Timeout: demoOperationTimeout,
		Rate: cmp.Or(c.Rate, float64(demoRatePerCore*min(runtime.GOMAXPROCS(0), 32))),
	}
	if err := config.Validate(); err != nil {
		return err
	}
	if c.Duration < 3*time.Second {
		return fmt.Errorf("--duration is %s: expected at least 3s", c.Duration)
	}
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE) // A closed output must not skip the cleanup.
	directory, err := os.MkdirTemp("", "perkv-demo-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	// The reservation keeps the ports of the killed store from other local clusters until it restarts.
	ports, err := localcluster.ReservePorts(2 * (demoMetaCount + demoStoreCount))
	if err != nil {
		return err
	}
	defer ports.Release()
	demo := &demoRun{progress: newProgressPrinter(), start: clusterStartCommand{
		Directory: directory, MetaCount: demoMetaCount, StoreCount: demoStoreCount, BasePort: ports.BasePort,
		MemoryLimit: demoStoreMemoryLimit, Timeout: demoStartTimeout,
	}}
	demo.progress.printEvent("Starting %d meta members and %d stores as separate processes in %s.", demoMetaCount, demoStoreCount, directory)
	if demo.cluster, _, err = demo.start.startCluster(ctx); err != nil {
		return err
	}
	defer func() {
		err = errors.Join(err, localcluster.KillNodes(demo.cluster.ListProcesses()...))
		demo.progress.printEvent("Stopped the cluster.")
	}()
	demo.progress.printEvent("Dashboard: %s", demo.cluster.GetDashboardURL())
	demo.connection = connectionFlags{Endpoints: demo.cluster.Endpoints, Timeout: demoOperationTimeout}
	result, err := demo.runWorkloadWithFault(ctx, config)
	if result == nil {
		return err
	}
	if err = errors.Join(reportResult(c.outputFlags, result), err); err == nil && c.KeepRunning {
		demo.progress.printEvent("The cluster stays up until Ctrl-C. Dashboard: %s\n  export PERKV_ENDPOINTS=%s",
			demo.cluster.GetDashboardURL(), strings.Join(demo.cluster.Endpoints, ","))
		<-ctx.Done()
	}
	return err
}

type demoRun struct {
	progress   *progressPrinter
	start      clusterStartCommand
	cluster    *localcluster.Cluster
	connection connectionFlags
}

// runWorkloadWithFault keeps one store down during the middle third of the run.
func (d *demoRun) runWorkloadWithFault(ctx context.Context, config workload.Config) (*workload.Result, error) {
	faultSeconds, isFaultDue := int(config.Duration.Seconds()/3), make(chan struct{})
	config.OnPhaseProgress = d.progress.printPhase
	config.OnSample = func(sample workload.Sample) {
		if sample.Second == 1 {
			d.progress.printEvent("Running %.0f transfers per second with their reads and reports.", config.Rate)
		}
		d.progress.printSample(sample)
		if sample.Second == faultSeconds {
			close(isFaultDue)
		}
	}
	var result *workload.Result
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		return runBenchSession(ctx, &d.connection, slowCallFlags{}, 1, func(session *benchSession) (err error) {
			result, err = session.runMix(ctx, config)
			return err
		})
	})
	group.Go(func() error {
		select {
		case <-isFaultDue:
			return d.killAndRestartStore(ctx, time.Duration(faultSeconds)*time.Second)
		case <-ctx.Done():
			return nil
		}
	})
	err := group.Wait()
	return result, err
}

func (d *demoRun) killAndRestartStore(ctx context.Context, downtime time.Duration) error {
	err := d.connection.runOperation(ctx, func(ctx context.Context, session *admin.Session) error {
		status, err := session.GetStatus(ctx)
		if err != nil {
			return err
		}
		busiest := slices.MaxFunc(status.Stores, func(a, b admin.Node) int {
			return cmp.Compare(a.LeaderCount, b.LeaderCount)
		})
		for _, node := range d.cluster.Nodes {
			if node.Address == busiest.Address {
				d.progress.printEvent("Sending SIGKILL to %s, the leader of %d of %d ranges.",
					node.Name, busiest.LeaderCount, status.RangeCount)
				return localcluster.KillNodes(node)
			}
		}
		return fmt.Errorf("store %s is not a node of the local cluster", busiest.Address)
	})
	if err != nil {
		return err
	}
	if retry.Sleep(ctx, downtime) != nil {
		return context.Cause(ctx)
	}
	d.progress.printEvent("Restarting the store.")
	if _, _, err := d.start.startCluster(ctx); err != nil {
		return err
	}
	d.progress.printEvent("The store has rejoined.")
	return nil
}
