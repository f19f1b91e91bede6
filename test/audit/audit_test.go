package audit

import (
	"cmp"
	"flag"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/testutil/testbinary"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
)

var (
	endpoints       = flag.String("endpoints", "", "meta members of a running cluster (default: start one in process)")
	executablePath  = flag.String("perkv", "", "path of the perkv binary (default: build it)")
	outputDirectory = flag.String("output-directory", "", "directory for the history of a failed round")
	totalDuration   = flag.Duration("duration", 3*time.Second, "total time under load")
	roundDuration   = flag.Duration("round-duration", time.Minute, "time under load between two checks")
	seedFlag        = flag.Uint64("seed", 0, "seed of the workload (default: random)")
	callRate        = flag.Float64("rate", 500, "calls per second, or 0 for a closed loop")
	workerCount     = flag.Int("worker-count", 64, "concurrent calls")
	burstInterval   = flag.Duration("burst-interval", 20*time.Second, "time between overloads of a client, or 0 for none")
	hasBackups      = flag.Bool("backups", true, "restore a backup of the whole cluster on this machine in each round")
)

// TestClusterKeepsItsPromises injects no faults into the cluster. With -endpoints, they come from outside.
func TestClusterKeepsItsPromises(t *testing.T) {
	testtier.RequireIntegration(t)
	config := Config{
		Endpoints: strings.Split(*endpoints, ","), Executable: *executablePath, Rate: *callRate,
		OutputDirectory: cmp.Or(*outputDirectory, t.TempDir()), Seed: cmp.Or(*seedFlag, rand.Uint64N(1<<32)),
		WorkerCount: *workerCount, HasBackups: *hasBackups, BurstInterval: *burstInterval,
	}
	t.Logf("-seed %d", config.Seed)
	if config.Executable == "" {
		config.Executable = filepath.Join(t.TempDir(), "perkv")
		if err := testbinary.Build(config.Executable); err != nil {
			t.Fatal(err)
		}
	}
	if *endpoints == "" {
		config.Endpoints = testcluster.StartLoopback(t, testcluster.Config{}).Endpoints
	}
	a, err := Open(config)
	if err != nil {
		t.Fatal(err)
	}
	defer a.Close()
	for remaining := *totalDuration; remaining > 0; remaining -= *roundDuration {
		err := a.RunRound(Round{InjectFaults: func() { time.Sleep(min(remaining, *roundDuration)) }})
		if t.Log(a.FormatCounts()); err != nil {
			t.Fatal(err)
		}
	}
	if err := a.CheckRun(); err != nil {
		t.Fatal(err)
	}
}
