package faults

import (
	"cmp"
	"flag"
	"sync"
	"testing"
	"time"

	"github.com/perkv/perkv/client"
	goprocess "github.com/perkv/perkv/internal/process"
	"github.com/perkv/perkv/internal/workload"
)

var (
	isMeasuring = flag.Bool("measure", false, "run the tests that compare a speed with its target; they need idle cores")
	apiName     = flag.String("api", workload.DefaultAPI, "API of the measured transfers")
	skewName    = flag.String("skew", workload.SkewUniform, "skew of the overload and failover measurements")
	loadShare   = flag.Float64("load-share", 0, "load of the failover measurements as a share of the peak (default: -rate)")
	serverCPUs  = flag.String("server-cpus", "", "CPUs of the measured nodes, as for taskset; in 0/1/2, meta has 0 and the stores alternate")
	maxProcs    = flag.Int("max-procs", 2, "GOMAXPROCS of each measured node")
	memoryLimit = flag.Int64("memory-limit", 1<<30, "--memory-limit of each measured node, in bytes")
)

const (
	measuredRangeCount = 20
	measuredStoreCount = 5
	peakClientCount    = 3072 // Of the larger closed loop of measurePeak.
)

// setHeapHeadroom makes the load generator collect its heap as `perkv bench` does.
var setHeapHeadroom = sync.OnceFunc(func() { goprocess.SetHeapHeadroom(1 << 30) })

// startMeasuredCluster skips t unless -measure is set. The flags set the size and the limits of config.
func startMeasuredCluster(t *testing.T, config clusterConfig) *cluster {
	if !*isMeasuring {
		t.Skip("set -measure to compare speeds with their targets")
	}
	setHeapHeadroom()
	config.storeCount = cmp.Or(*storeCount, config.storeCount, measuredStoreCount)
	config.memoryLimit, config.maxProcs, config.cpuList = *memoryLimit, *maxProcs, *serverCPUs
	return startCluster(t, config)
}

func newMeasuredMix(duration time.Duration) workload.Config {
	return workload.Config{
		WalletCount: *walletCount, RangeCount: measuredRangeCount, Rate: *transferRate, Duration: duration,
		Skew: *skewName, API: *apiName,
	}
}

// measurePeak returns the highest transfer rate of two closed loops.
func (c *cluster) measurePeak(database *client.Client) (peakRate float64) {
	config := newMeasuredMix(6 * time.Second)
	config.Rate, config.Warmup = 0, 2*time.Second
	for _, config.Concurrency = range []int{1024, peakClientCount} {
		result := c.startWalletMix(database, config).awaitResult()
		result.Timeline = nil
		c.t.Logf("%d clients: %s", config.Concurrency, formatResult(result))
		peakRate = max(peakRate, result.TransfersPerSecond)
	}
	return peakRate
}

// selectRate returns -load-share of the peak, or -rate without that flag.
func (c *cluster) selectRate(database *client.Client) float64 {
	if *loadShare == 0 {
		return *transferRate
	}
	return *loadShare * c.measurePeak(database)
}
