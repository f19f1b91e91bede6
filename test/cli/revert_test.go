package cli_test

import "testing"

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
	const keptCounts = " Left 1 that were written since, and 0 that already have their earlier value."

	s.requireOutput("restored\ta\nwritten-since\tb\\x0a\ndeleted\tc\nDry run: would restore 1 keys and delete 1."+keptCounts, append(arguments, "--dry-run")...)
	s.requireOutput("bad", "get", "a")
	s.requireOutput("written-since\tb\\x0a\nRestored 1 keys and deleted 1."+keptCounts, arguments...)
	s.requireOutput("a\tgood\nb\\x0a\tlater", "scan", "", "")
	s.requireOutput(`{"action":"written-since","key":"b\\x0a","value_before":"good","value_after":"bad","current_value":"later"}
{"action":"already-restored","key":"c","value_after":"bad"}
{"is_dry_run":false,"restored_count":0,"deleted_count":0,"written_since_count":1,"already_restored_count":1}`,
		"revert", `b\x0a`, "d", "--escaped", "--after", afterTS, "--until", untilTS, "--json")

	s.requireFailure("expected after < until", "revert", "a", "d", "--after", untilTS, "--until", afterTS)
	s.requireFailure("future", "revert", "a", "d", "--after", afterTS, "--until", "2200-01-01T00:00:00Z")
	s.requireFailure("not a Unix time", "revert", "a", "d", "--after", "1700000000", "--until", untilTS)
	s.requireFailure("expected start <= end", "revert", "b", "a", "--after", afterTS, "--until", untilTS)
	s.requireFailure("--until", "revert", "a", "d", "--after", afterTS)
}
