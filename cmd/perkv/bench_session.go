package main

import (
	"context"
	"os"
	"runtime"
	"time"

	"github.com/perkv/perkv/internal/admin"
	"github.com/perkv/perkv/internal/event"
	"github.com/perkv/perkv/internal/nodehttp"
	"github.com/perkv/perkv/internal/process"
	"github.com/perkv/perkv/internal/transport"
	"github.com/perkv/perkv/internal/workload"
)

const (
	maxClientHeapHeadroom = 1 << 30
	// An open loop uses minClientProcs threads, or one for each transferRatePerProc. Spare threads spin, and
	// delay the servers of a local cluster.
	minClientProcs      = 8
	transferRatePerProc = 6000
	// From this rate, a process gets two threads. A single one reads no reply while it runs the report or a collection.
	maxSingleProcRate = 2000
)

// benchSession is the connection of one benchmark process.
type benchSession struct {
	*admin.Session
	flags          *connectionFlags
	slowCalls      slowCallFlags
	httpClient     *nodehttp.Client
	availableProcs int // GOMAXPROCS at the start of the process.
}

// runBenchSession connects one of processCount processes, which share the memory of this machine, and calls run.
func runBenchSession(
	ctx context.Context, flags *connectionFlags, slowCalls slowCallFlags, processCount int, run func(*benchSession) error,
) error {
	tlsConfig, err := flags.loadTLS()
	if err != nil {
		return err
	}
	if memorySize, err := process.GetMemorySize(); err == nil {
		headroom := min(memorySize/16/int64(processCount), maxClientHeapHeadroom)
		process.AdviseHugePages(headroom)
		process.SetHeapHeadroom(headroom)
	}
	err = flags.runSession(ctx, func(session *admin.Session) error {
		session.Meta.SetName("bench")
		session.Pool.Events.SetConfig(event.Config{Threshold: time.Duration(slowCalls.SlowCallThreshold)})
		return run(&benchSession{session, flags, slowCalls, nodehttp.NewClient(tlsConfig), runtime.GOMAXPROCS(0)})
	})
	if err != nil && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

// chooseProcCount returns the GOMAXPROCS of all processes together.
func (s *benchSession) chooseProcCount(rate float64) int {
	if rate == 0 || os.Getenv("GOMAXPROCS") != "" {
		return s.availableProcs
	}
	return min(s.availableProcs, max(minClientProcs, int(rate/transferRatePerProc)))
}

// inspectCluster completes config from the cluster's status, and returns the HTTP addresses of the nodes.
func (s *benchSession) inspectCluster(ctx context.Context, config *workload.Config) (httpAddresses []string, err error) {
	ctx, cancel := s.flags.limitTime(ctx)
	defer cancel()
	status, err := s.GetStatus(ctx)
	if err != nil {
		return nil, err
	}
	for _, node := range status.ListNodes() {
		if node.State != admin.StateReplaced && node.HTTPAddress != "" {
			httpAddresses = append(httpAddresses, node.HTTPAddress)
		}
	}
	config.StoreCount, config.RangeSize = len(status.Stores), status.Settings.RangeSizeBytes
	return httpAddresses, nil
}

// runMix runs all of config in this process.
func (s *benchSession) runMix(ctx context.Context, config workload.Config) (*workload.Result, error) {
	httpAddresses, err := s.inspectCluster(ctx, &config)
	if err != nil {
		return nil, err
	}
	return s.runShare(ctx, config, httpAddresses, s.chooseProcCount(config.Rate))
}

func (s *benchSession) runShare(
	ctx context.Context, config workload.Config, httpAddresses []string, procCount int,
) (*workload.Result, error) {
	runtime.GOMAXPROCS(procCount)
	config.ReadClientCounters = func() (time.Duration, uint64) { return process.GetCPUTime(), transport.GetSocketWriteCount() }
	config.ReadServerCounters = func(ctx context.Context) map[string]map[string]float64 {
		return s.httpClient.FetchCounters(ctx, httpAddresses, workload.ListServerSeries())
	}
	return workload.Run(ctx, s.Client, config)
}
