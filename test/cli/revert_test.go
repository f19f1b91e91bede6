package cli_test

import (
	"strconv"
	"testing"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/testutil/testtier"
)

func TestRevertUndoesAWindowAndListsLaterWrites(t *testing.T) {
	t.Parallel()
	s := newShell(t)
	s.startCluster("--store-count", "1", "--meta-count", "1")
	s.runCommand("put", "a", "good")
	afterTS := s.runCommand("put", "b\n", "good")
	s.runCommand("put", "a", "bad")
	s.runCommand("put", "b\n", "bad")
	untilTS := s.runCommand("put", "c", "bad")
	s.runCommand("put", "b\n", "later")
	arguments := []string{"revert", "a", "d", "--after", afterTS, "--until", untilTS}
	const keptCounts = " Left 1 that were written since, 0 with their groups, and 0 that were already restored.\n"
	requireIncompleteRevert := func(expected string, arguments ...string) {
		t.Helper()
		if output := s.waitForExit(s.startCommand(arguments...), 1, "1 listed keys"); output != expected {
			t.Fatalf("%q printed %q: expected %q", arguments, output, expected)
		}
	}

	requireIncompleteRevert("restored\ta\nwritten-since\tb\\x0a\ndeleted\tc\nDry run: would restore 1 keys and delete 1."+keptCounts, append(arguments, "--dry-run")...)
	s.requireOutput("bad", "get", "a")
	requireIncompleteRevert("written-since\tb\\x0a\nRestored 1 keys and deleted 1."+keptCounts, arguments...)
	s.requireOutput("a\tgood\nb\\x0a\tlater", "scan", "", "")
	s.requireOutput(`{"action":"written-since","key":"b\\x0a","value_before":"good","value_after":"bad","current_value":"later"}
{"action":"already-restored","key":"c","value_after":"bad"}
{"is_dry_run":false,"restored_count":0,"deleted_count":0,"written_since_count":1,"already_restored_count":1,"kept_with_group_count":0}`,
		"revert", `b\x0a`, "d", "--escaped", "--after", afterTS, "--until", untilTS, "--json", "--allow-partial")

	s.requireFailure("expected after < until", "revert", "a", "d", "--after", untilTS, "--until", afterTS)
	s.requireFailure("future", "revert", "a", "d", "--after", afterTS, "--until", "2200-01-01T00:00:00Z")
	s.requireFailure("not a Unix time", "revert", "a", "d", "--after", "1700000000", "--until", untilTS)
	s.requireFailure("expected start <= end", "revert", "b", "a", "--after", afterTS, "--until", untilTS)
	s.requireFailure("--until", "revert", "a", "d", "--after", afterTS)
}

func TestRepeatedRevertKeepsItsRelativeWindow(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	s := newShell(t)
	s.startCluster("--store-count", "1", "--meta-count", "1")
	afterTS := s.runCommand("put", "a/1", "good")
	badTS, err := strconv.ParseUint(s.runCommand("put", "a/1", "bad"), 10, 64)
	if err != nil {
		t.Fatal(err)
	}
	waitUntil(t, "the clock has passed the commit", func() bool { return client.NewTimestamp(time.Now()) > client.Timestamp(badTS) })
	arguments := []string{"revert", "a/", "--prefix", "--after", afterTS, "--until", "now"}
	s.runCommand(arguments...)
	s.runCommand("put", "a/2", "later")
	s.waitForExit(s.startCommand(arguments...), 0, "repeating the window")
	s.requireOutput("a/1\tgood\na/2\tlater", "scan")
}
