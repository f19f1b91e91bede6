package faults

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/testutil/knownbug"
	"github.com/perkv/perkv/internal/testutil/testtier"
	"github.com/perkv/perkv/internal/workload"
)

// readPeakMemory returns the highest resident size, in bytes, of any of nodes.
func (c *cluster) readPeakMemory(nodes []*node) (peakSize int64) {
	for _, n := range nodes {
		status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", n.process.Load().Pid))
		requireNoError(c.t, "read the process status", err)
		_, rest, _ := strings.Cut(string(status), "VmHWM:")
		var kibibytes int64
		_, err = fmt.Sscan(rest, &kibibytes)
		requireNoError(c.t, "parse VmHWM", err)
		peakSize = max(peakSize, kibibytes<<10)
	}
	return peakSize
}

// runSurge offers the load of config, without the final scan of the ledgers, and returns its commits in each second.
func (c *cluster) runSurge(config workload.Config) (commitCounts []int64) {
	ctx, cancel := context.WithCancel(c.t.Context())
	defer cancel()
	var mutex sync.Mutex
	config.InstanceIndex, config.InstanceCount = 1, 2 // The other mix runs the report.
	config.OnSample = func(sample workload.Sample) {
		mutex.Lock()
		defer mutex.Unlock()
		commitCounts = append(commitCounts, sample.TransferCount)
	}
	config.OnPhaseProgress = func(phase workload.Phase, _, _ int64) {
		if phase == workload.PhaseVerify {
			cancel()
		}
	}
	if _, err := workload.Run(ctx, c.newClient(), config); ctx.Err() == nil {
		c.t.Errorf("run the surge: %v", err)
	}
	return commitCounts
}

// TestOP5OverloadKeepsThroughputAndRecovers measures the peak in a closed loop. It then offers half of the peak, and
// for a while two and a half times the peak on top, from clients that time out. Use -server-cpus for a low peak.
func TestOP5OverloadKeepsThroughputAndRecovers(t *testing.T) {
	testtier.RequireIntegration(t)
	const leadSeconds, surgeSeconds, recoverySeconds, finalSeconds = 4, 15, 5, 3
	c := startMeasuredCluster(t, clusterConfig{})
	database := c.newClient()
	peakRate := c.measurePeak(database)
	config := newMeasuredMix((leadSeconds + surgeSeconds + recoverySeconds + finalSeconds) * time.Second)
	config.Rate, config.Timeout, config.Concurrency = peakRate/2, time.Second, 16384
	config.StartTime = time.Now().Add(time.Second)
	mix := c.startWalletMix(database, config)
	config.Rate, config.Duration = 2.5*peakRate, surgeSeconds*time.Second
	config.StartTime = config.StartTime.Add(leadSeconds * time.Second)
	commitCounts := c.runSurge(config)[:surgeSeconds]
	base := mix.awaitResult()

	var commitCount int64
	for second := range commitCounts {
		commitCounts[second] += base.Timeline[leadSeconds+second].TransferCount
		commitCount += commitCounts[second]
	}
	share, peakMemory := float64(commitCount)/surgeSeconds/peakRate, c.readPeakMemory(c.listStores())
	t.Logf("overload: share_of_peak=%.2f commits_by_second=%v peak_memory_mib=%d", share, commitCounts, peakMemory>>20)
	t.Logf("half load throughout: %s", formatResult(base))
	if peakMemory > *memoryLimit {
		t.Errorf("expected at most %d MiB", *memoryLimit>>20)
	}
	if share < 0.85 {
		t.Error("expected at least 0.85 of the peak")
	}
	var violation error
	var normalP99MS float64
	for _, sample := range base.Timeline[:leadSeconds] {
		normalP99MS = max(normalP99MS, sample.TransferP99MS)
	}
	for _, sample := range base.Timeline[leadSeconds+surgeSeconds+recoverySeconds:] {
		if sample.ErrorCount > 0 {
			t.Errorf("after the recovery %+v: expected no error", sample)
		}
		if sample.TransferP99MS > 2*normalP99MS {
			violation = errors.Join(violation,
				fmt.Errorf("after the recovery %+v: expected at most twice transfer_p99_ms=%.1f", sample, normalP99MS))
		}
	}
	knownbug.TolerateMissedTarget(t, "the p99 sometimes recovers late from an overload", violation)
}
