package cli_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/perkv/perkv/internal/admin"
	"github.com/perkv/perkv/internal/testutil/testtier"
	"github.com/perkv/perkv/internal/workload"
)

func TestSettingsAreReadAndChangedAsTyped(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	s := newShell(t)
	firstFlags := []string{"--meta-count", "1", "--store-count", "1", "--no-gateway", "--gc-retention", "1h"}
	cluster := s.startCluster(firstFlags...)
	s.setVariable("PERKV_RANGE_SIZE", "1GiB") // Only init and cluster start read it.
	s.requireOutput("256MiB", "settings", "get", "range-size")
	s.requireOutput("gc-retention is 1h30m0s.", "settings", "set", "GC_Retention", " 90m ")
	s.requireOutput("range-size is 1.5GiB.", "settings", "set", "range-size", "1.5 GiB")
	s.requireOutput(`{"gc_retention_ms":5400000}`, "settings", "get", "gc-retention", "--json")
	s.environment = slices.DeleteFunc(s.environment, func(entry string) bool { return strings.HasPrefix(entry, "PERKV_RANGE_SIZE=") })
	expected := s.getStatus().Settings
	for line := range strings.Lines(s.runCommand("settings", "get")) { // Every printed value is valid input.
		s.runCommand(append([]string{"settings", "set"}, strings.Fields(line)...)...)
	}
	for arguments, fragment := range map[string]string{
		"get retention": "expected one of replica-count", "set replicas 3": "is no setting", "set gc-retention 10": "missing unit",
		"set gc-retention 0": "above 0", "set gc-retention -- -1s": "at least 1ms", "set range-size 256": "add a unit",
		"set replica-count three": "three", "set replica-count 3": "the cluster has 1",
	} {
		s.requireFailure(fragment, append([]string{"settings"}, strings.Fields(arguments)...)...)
	}
	s.requireFailure("at least 3 voters", "node", "maintain", cluster.Nodes[1].Address)

	start := []string{"cluster", "start", "--directory", cluster.Directory, "--no-gateway"}
	s.waitForExit(s.startCommand(slices.Concat(start, firstFlags)...), 0, "has changed it to 1h30m0s")
	s.runCommand(append(start, "--gc-retention", "90m", "--memory-limit", "256MiB")...)
	for flag, fragment := range map[string]string{
		"--gc-retention=5m": "perkv settings set gc-retention 5m0s", "--replica-count=3": "perkv settings set replica-count 3",
		"--store-count=3": "--store-count is 3", "--meta-count=3": "--meta-count is 3", "--base-port=1": "--base-port is 1",
		"--memory-limit=1GiB": "has 256MiB", "--store-max-procs=999": "--store-max-procs is 999",
	} {
		s.requireFailure(fragment, append(start, flag)...)
	}
	if actual := decodeJSON[admin.Settings](t, s.runCommand("settings", "get", "--json")); actual != expected {
		t.Errorf("settings are %+v: expected %+v", actual, expected)
	}
}

func TestReplicaCountAndMaintenanceUnderTheWalletMix(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	s := newShell(t)
	s.startCluster("--store-count", "5", "--no-gateway")
	benchArguments := strings.Fields("bench wallet --wallet-count 2000 --rate 100 --json --duration")
	s.runCommand(append(benchArguments, "1s")...)
	// runUnderLoad repeats the mix until change returns true.
	runUnderLoad := func(change func() (isDone bool)) {
		for isDone := false; !isDone; {
			bench := s.startCommand(append(benchArguments, "3s")...)
			waitUntil(t, "the mix commits", func() bool {
				return slices.ContainsFunc(s.getStatus().Stores, func(store admin.Node) bool { return store.CommitsPerSecond > 0 })
			})
			isDone = change()
			if result := decodeJSON[workload.Result](t, s.waitForExit(bench, 0)); result.ErrorCount != 0 || result.TransferCount == 0 {
				t.Fatalf("result is %+v: expected transfers and no error", result)
			}
		}
	}
	for _, replicaCount := range []uint32{5, 3} {
		runUnderLoad(func() bool {
			s.runCommand("settings", "set", "replica-count", fmt.Sprint(replicaCount))
			status := s.getStatus()
			return status.GrowingRangeCount+status.ShrinkingRangeCount == 0
		})
		waitUntil(t, "the stores hold the replicas", func() bool {
			status, totalCount := s.getStatus(), uint32(0)
			for _, store := range status.Stores {
				totalCount += store.ReplicaCount
			}
			return totalCount == replicaCount*status.RangeCount
		})
	}
	runUnderLoad(func() bool {
		before := s.getStatus()
		index := max(0, slices.IndexFunc(before.Stores, func(store admin.Node) bool { return store.LeaderCount > 0 }))
		for _, address := range []string{before.Stores[index].Address, before.OracleLeaderAddress} {
			s.runCommand("node", "maintain", address, "--ttl", "30m")
		}
		if store := s.getStatus().Stores[index]; store.MaintenanceTTLMS == 0 {
			t.Errorf("store is %+v: expected a maintenance", store)
		}
		waitUntil(t, "the nodes lead nothing", func() bool { // A busy machine can cause an election.
			status := s.getStatus()
			return status.Stores[index].LeaderCount == 0 && status.OracleLeaderAddress != before.OracleLeaderAddress
		})
		s.runCommand("node", "maintain", before.OracleLeaderAddress, "--end")
		if output := s.runCommand("status"); strings.Count(output, ",maintenance(") != 1 {
			t.Errorf("status is %s: expected one node in maintenance", output)
		}
		return true
	})
}
