package restartsearch

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/perkv/perkv/internal/testutil/testtier"
)

var (
	kindNames            = flag.String("kinds", defaultKindNames, `comma-separated kinds of schedule, or "all"`)
	firstSeed            = flag.Uint64("first-seed", 1, "first seed to run")
	seedCount            = flag.Uint64("seed-count", 12, "number of seeds of each kind")
	seedStep             = flag.Uint64("seed-step", 1, "difference between consecutive seeds; with 4, all have the same voter count and cluster version")
	repeatCount          = flag.Uint64("repeat-count", 1, "number of runs of each seed")
	duration             = flag.Duration("duration", 0, "if positive, run seeds for this long instead")
	processCount         = flag.Int("process-count", runtime.GOMAXPROCS(0), "number of seeds that run in parallel")
	maxFailureCount      = flag.Int64("max-failure-count", 10, "start no more seeds after this many failures")
	logPath              = flag.String("log", "", "file for the log of the nodes, for a run of one seed")
	hasRunningLostStores = flag.Bool("running-lost-stores", false, "declare stores lost while they run, which the fault model excludes")
	isChild              = flag.Bool("child", false, "run -first-seed of -kinds in this process")
)

const (
	// defaultKindNames omits the kinds that only longer runs need.
	defaultKindNames = "range-rollback,range-former-voters,meta-rollback,meta-outage"
	seedTimeout      = 3 * time.Minute // Of real time.
	maxOutputSize    = 8 << 10
)

// kinds are the generators of schedules.
var kinds = []scheduleKind{
	{"range-rollback", false, runRollback},
	{"range-former-voters", false, runFormerVoters},
	{"range-missed-split", false, runMissedSplit},
	{"range-second-crash", false, runSecondCrash},
	{"meta-rollback", true, runRollback},
	{"range-outage", false, runOutages},
	{"meta-outage", true, runOutages},
}

type scheduleKind struct {
	name        string
	isMeta      bool
	runSchedule func(*run)
}

func selectKinds(t *testing.T) (selected []scheduleKind) {
	if *kindNames == "all" {
		return kinds
	}
	for name := range strings.SplitSeq(*kindNames, ",") {
		index := slices.IndexFunc(kinds, func(kind scheduleKind) bool { return kind.name == name })
		if index < 0 {
			t.Fatalf("-kinds has the unknown kind=%q", name)
		}
		selected = append(selected, kinds[index])
	}
	return selected
}

// TestRestartSearch runs each seed in a process with one thread, so that a panic fails only that seed, and most failures repeat.
func TestRestartSearch(t *testing.T) {
	testtier.RequireIntegration(t)
	selected := selectKinds(t)
	if *isChild {
		runSeed(t, selected[0], *firstSeed)
		return
	}
	var group errgroup.Group
	var runCount, failureCount atomic.Int64
	group.SetLimit(*processCount)
	deadline := time.Now().Add(*duration)
	for runIndex := uint64(0); failureCount.Load() < *maxFailureCount; runIndex++ {
		seedIndex := runIndex / *repeatCount
		seed := *firstSeed + seedIndex**seedStep
		if *duration > 0 && time.Now().After(deadline) || *duration <= 0 && seedIndex >= *seedCount {
			break
		}
		for _, kind := range selected {
			group.Go(func() error {
				runCount.Add(1)
				if output, err := runSeedProcess(kind, seed); err != nil {
					failureCount.Add(1)
					t.Errorf("FAILED -kinds %s -first-seed %d -seed-count 1: %v\n%.*s", kind.name, seed, err, maxOutputSize, output)
				} else if *seedCount == 1 {
					t.Logf("%s", output)
				}
				return nil
			})
		}
	}
	_ = group.Wait() // Its functions return nil.
	t.Logf("run_count=%d failure_count=%d", runCount.Load(), failureCount.Load())
}

func runSeedProcess(kind scheduleKind, seed uint64) (output []byte, err error) {
	command := exec.Command(os.Args[0], "-test.run=^TestRestartSearch$", "-test.timeout="+seedTimeout.String(), "-child",
		"-kinds="+kind.name, fmt.Sprint("-first-seed=", seed), "-log="+*logPath,
		fmt.Sprint("-running-lost-stores=", *hasRunningLostStores))
	command.Env = append(os.Environ(), "GOMAXPROCS=1", "GOGC=400", "GOMEMLIMIT=1GiB")
	return command.CombinedOutput()
}
