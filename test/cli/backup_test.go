package cli_test

import (
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/perkv/perkv/internal/backup"
	"github.com/perkv/perkv/internal/localcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
)

func TestBackupUnderWalletLoadRestoresValidLedgers(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	source, target, directory := newShell(t), newShell(t), filepath.Join(t.TempDir(), "backup")
	benchArguments := strings.Fields("bench wallet --wallet-count 5000 --rate 100 --duration")
	cluster := source.startCluster("--meta-count", "1", "--no-gateway")
	source.runCommand(append(benchArguments, "1s")...)
	idleSummary := decodeJSON[backup.Summary](t, source.runCommand("backup", "--output", t.TempDir(), "--json"))
	load := source.startCommand(append(benchArguments, "4s", "--coordinator-crash-rate", "0.1")...)
	waitUntil(t, "the load has added rows", func() bool {
		return int64(strings.Count(source.runCommand("scan", "", ""), "\n")) > idleSummary.RowCount+20
	})
	command := source.startCommand("backup", "--output", directory, "--json")
	requireSuccess(t, localcluster.KillNodes(cluster.Nodes[1]))
	summary := decodeJSON[backup.Summary](t, source.waitForExit(command, 0, "100%"))
	source.waitForExit(load, 0)
	expectedRows := source.runCommand("scan", "", "", "--at", strconv.FormatUint(summary.Timestamp, 10))
	source.requireFailure("not empty", "restore", "--input", directory)
	source.runCommand("cluster", "stop", "--directory", cluster.Directory)

	target.runCommand("restore", "--input", directory, "--verify-only")
	target.startCluster("--meta-count", "1", "--no-gateway")
	restored := decodeJSON[backup.Summary](t, target.runCommand("restore", "--input", directory, "--json"))
	if restored != summary {
		t.Errorf("restored %+v: expected %+v", restored, summary)
	}
	if target.runCommand("scan", "", "") != expectedRows {
		t.Error("the restored rows differ from those of the source at the backup's timestamp")
	}
	target.runCommand(append(benchArguments, "1s")...)

	requireSuccess(t, os.Remove(filepath.Join(directory, "manifest.json")))
	target.requireFailure("incomplete", "restore", "--input", directory, "--verify-only")
}

func TestBackupWaitsForItsSnapshotUntilTheRetryTimeout(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	s := newShell(t)
	cluster := s.startCluster("--store-count", "1", "--no-gateway")
	requireSuccess(t, localcluster.KillNodes(cluster.Nodes[:2]...))
	s.requireFailure("no progress within --retry-timeout", "backup", "--output", t.TempDir(), "--retry-timeout", "1s")
}

func TestLongJobsOutlastAMetaOutageAtTheirStart(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	s, directory := newShell(t), filepath.Join(t.TempDir(), "backup")
	member := s.startCluster("--meta-count", "1", "--store-count", "1", "--no-gateway").Nodes[0]
	s.runCommand("backup", "--output", directory)
	requireSuccess(t, localcluster.KillNodes(member))
	for _, arguments := range [][]string{{"restore", "--input", directory, "--retry-timeout", "1s"}, {"watch", "--timeout", "1s"}} {
		s.waitForExit(s.startCommand(arguments...), 2, "retrying for up to 1s", "check --endpoints")
	}

	// The listener stands for a member that accepts the connection and then fails.
	listener := listenOnAddress(t, member.Address)
	job := s.startCommand("backup", "--output", t.TempDir())
	connection, err := listener.Accept()
	requireSuccess(t, err)
	requireSuccess(t, errors.Join(connection.Close(), listener.Close()))
	restartNode(t, member)
	s.waitForExit(job, 0)
}
