package cli_test

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/perkv/perkv/internal/localcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
	"github.com/perkv/perkv/internal/workload"
)

func TestBenchInstancesShareAClusterAndDetectAWrongBalance(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	s := newShell(t)
	s.startCluster("--meta-count", "1")
	s.setVariable("PERKV_WALLET_COUNT", "10000")
	s.setVariable("PERKV_DURATION", "2s")
	s.setVariable("PERKV_JSON", "true")
	var instances []*invocation
	mergeArguments := []string{"bench", "merge"}
	for index, arguments := range []string{
		"--rate 100 --coordinator-crash-rate 0.2", "--concurrency 4",
	} {
		path := filepath.Join(t.TempDir(), "result.json")
		mergeArguments = append(mergeArguments, path)
		instances = append(instances, s.startCommand(append(strings.Fields("bench wallet --api interactive "+arguments),
			"--instance-count", "2", "--instance-index", strconv.Itoa(index), "--result-file", path)...))
	}
	var transferCount int64
	for _, instance := range instances {
		output := s.waitForExit(instance, 0, "verifying ledgers")
		requireFields(t, decodeJSON[any](t, output), "transfers_per_second", "reads_per_second", "transfer_p99_ms",
			"read_p99_ms", "read_max_ms", "report_count", "error_count", "violation_count")
		transferCount += decodeJSON[workload.Result](t, output).TransferCount
	}
	merged := decodeJSON[workload.Result](t, s.runCommand(mergeArguments...))
	if merged.TransferCount != transferCount || transferCount == 0 || merged.CrashedCount == 0 ||
		merged.ReportCount == 0 || merged.ErrorCount != 0 || merged.ServerCPUPerTransfer == 0 {
		t.Errorf("merged result is %+v: expected %d transfers, crashes, a report, CPU times and no error",
			merged, transferCount)
	}
	s.requireFailure("hold the same result", append(mergeArguments, mergeArguments[2])...)

	s.setVariable("PERKV_DURATION", "1s")
	s.runCommand("bench", "wallet", "--rate", "100", "--skew", "single")
	s.runCommand("put", "w/0000000007/b", `\x00\x00\x00\x00\x00\x00\x10\x00`, "--escaped")
	output := s.waitForExit(s.startCommand("bench", "wallet", "--rate", "100", "--skew", "uniform"), 1, "violations")
	if result := decodeJSON[workload.Result](t, output); result.ViolationCount == 0 {
		t.Errorf("result is %+v: expected a violation", result)
	}
}

func requireEmptyDirectory(t *testing.T, directory string) {
	t.Helper()
	if entries, err := os.ReadDir(directory); err != nil || len(entries) > 0 {
		t.Errorf("%s holds %v (error %v): expected nothing", directory, entries, err)
	}
}

func TestDemoSurvivesAKilledStoreAndCleansUp(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	s, directory := newShell(t), t.TempDir()
	s.setVariable("TMPDIR", directory)
	demo := s.startCommand("demo", "--duration", "6s", "--wallet-count", "10000", "--rate", "100", "--json")
	result := decodeJSON[workload.Result](t, s.waitForExit(demo, 0, "Sending SIGKILL", "has rejoined"))
	if result.TransferCount == 0 || result.ReportCount == 0 || result.ErrorCount != 0 {
		t.Errorf("result is %+v: expected transfers, a report and no error", result)
	}
	requireEmptyDirectory(t, directory)
}

func TestInterruptedDemoCleansUp(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	s, directory := newShell(t), t.TempDir()
	s.setVariable("TMPDIR", directory)
	demo := s.startCommand("demo", "--wallet-count", "10000", "--rate", "100")
	var cluster *localcluster.Cluster
	waitUntil(t, "the demo's last store listens", func() bool {
		if paths, _ := filepath.Glob(filepath.Join(directory, "*")); len(paths) == 1 {
			cluster, _ = localcluster.Load(paths[0])
		}
		return cluster != nil && isListening(cluster.Nodes[5].Address)
	})
	sendSignal(t, demo.Process.Pid, syscall.SIGINT)
	s.waitForExit(demo, 2, "interrupt")
	requireStopped(t, cluster)
	requireEmptyDirectory(t, directory)
}
