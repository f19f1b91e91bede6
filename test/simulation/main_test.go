// Package simulation runs whole clusters on virtual time under random faults, and checks every promise.
//
// A seed determines the cluster, the workload and the random choices of the faults, but not the goroutine schedule, so
// a failure may need -repeat-count to recur. Each seed runs in its own process. See docs/internals/testing.md.
package simulation

import (
	"bytes"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/perkv/perkv/internal/history"
	"github.com/perkv/perkv/internal/testutil/testtier"
)

var (
	firstSeed       = flag.Uint64("first-seed", 1, "first seed to run")
	seedCount       = flag.Uint64("seed-count", getDefaultSeedCount(), "number of consecutive seeds")
	repeatCount     = flag.Uint64("repeat-count", 1, "number of runs of each seed")
	duration        = flag.Duration("duration", 0, "if positive, run consecutive seeds for this long instead")
	processCount    = flag.Int("process-count", runtime.GOMAXPROCS(0), "number of seeds that run in parallel")
	maxFailureCount = flag.Int64("max-failure-count", 10, "start no more seeds after this many failures")
	outputDirectory = flag.String("output-directory", "", "parent of the directories of failed seeds (default: temporary)")
	seedTimeout     = flag.Duration("seed-timeout", 3*time.Minute, "real time after which a seed dumps its goroutines")
	isDebugLog      = flag.Bool("debug-log", false, "log at the debug level")
	historyPattern  = flag.String("history", "", "for TestSavedHistory: a glob pattern of history files")
	runDirectory    = flag.String("run-directory", "", "for TestOneSeed: an existing directory for its history and log")
)

// getDefaultSeedCount covers every element of clusterShapes in the integration tier.
func getDefaultSeedCount() uint64 {
	if testtier.HasIntegrationTag {
		return max(8, uint64(len(clusterShapes)))
	}
	return 1
}

func TestSeeds(t *testing.T) {
	var group errgroup.Group
	var passCount, failureCount, cpuTime atomic.Int64
	group.SetLimit(*processCount)
	deadline := time.Now().Add(*duration)
	for runIndex := uint64(0); failureCount.Load() < *maxFailureCount; runIndex++ {
		seed := *firstSeed + runIndex / *repeatCount
		if *duration > 0 && time.Now().After(deadline) || *duration <= 0 && seed >= *firstSeed+*seedCount {
			break
		}
		group.Go(func() error {
			summary, seedCPUTime, err := runSeedProcess(seed)
			cpuTime.Add(int64(seedCPUTime))
			if err != nil {
				failureCount.Add(1)
				t.Errorf("seed=%d FAILED: %v", seed, err)
			} else {
				passCount.Add(1)
				t.Logf("seed=%d passed: cpu=%.1fs %s", seed, seedCPUTime.Seconds(), summary)
			}
			return nil
		})
	}
	_ = group.Wait()
	t.Logf("passed=%d failed=%d cpu=%v", passCount.Load(), failureCount.Load(), time.Duration(cpuTime.Load()))
}

const summaryPrefix = "summary: "

// runSeedProcess runs TestOneSeed in a child process, and keeps its directory only if it fails.
func runSeedProcess(seed uint64) (summary []byte, cpuTime time.Duration, err error) {
	if *outputDirectory != "" {
		if err := os.MkdirAll(*outputDirectory, 0o755); err != nil {
			return nil, 0, err
		}
	}
	directory, err := os.MkdirTemp(*outputDirectory, fmt.Sprintf("perkv-seed-%d-", seed))
	if err != nil {
		return nil, 0, err
	}
	command := exec.Command(os.Args[0], "-test.run=^TestOneSeed$", "-test.timeout="+seedTimeout.String(),
		fmt.Sprint("-first-seed=", seed), fmt.Sprint("-debug-log=", *isDebugLog), "-run-directory="+directory)
	threadCount := 1 // Cheapest. A second thread adds interleavings between blocking points.
	if seed%4 == 0 {
		threadCount = 2
	}
	command.Env = append(os.Environ(), fmt.Sprint("GOMAXPROCS=", threadCount), "GOGC=400", "GOMEMLIMIT=1GiB")
	output, err := command.CombinedOutput()
	if state := command.ProcessState; state != nil {
		cpuTime = state.UserTime() + state.SystemTime()
	}
	if _, summary, isFound := bytes.Cut(output, []byte(summaryPrefix)); err == nil && isFound {
		summary, _, _ = bytes.Cut(summary, []byte("\n"))
		return summary, cpuTime, os.RemoveAll(directory)
	}
	if writeErr := os.WriteFile(filepath.Join(directory, "output.txt"), output, 0o644); writeErr != nil {
		return nil, cpuTime, writeErr
	}
	return nil, cpuTime, fmt.Errorf("%v: the output, log and history are in %s\n%.1500s", err, directory, output)
}

func TestOneSeed(t *testing.T) {
	if *runDirectory == "" {
		t.Skip("TestSeeds runs this test with -run-directory")
	}
	runSimulation(t, *firstSeed, *runDirectory)
}

func TestSavedHistory(t *testing.T) {
	if *historyPattern == "" {
		t.Skip("needs -history")
	}
	paths, err := filepath.Glob(*historyPattern)
	if err != nil || len(paths) == 0 {
		t.Fatalf("-history=%q matches no file (error=%v)", *historyPattern, err)
	}
	t.Log(checkHistory(t, paths...))
}

func checkHistory(t *testing.T, paths ...string) *history.Result {
	records, err := history.ReadFiles(paths...)
	if err != nil {
		t.Fatal(err)
	}
	result := history.Check(records, history.Options{MaxReadLatency: maxReadLatency})
	if err := result.GetError(); err != nil {
		t.Errorf("%v\n%v", result, err)
	}
	return result
}
