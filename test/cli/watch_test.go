package cli_test

import (
	"strings"
	"testing"
)

func TestWatchPrintsChangesAndResolvedTimestamps(t *testing.T) {
	t.Parallel()
	s := newShell(t)
	s.startCluster("--store-count", "1", "--meta-count", "1")
	afterTS := s.runCommand("put", "b\xff\n", "")
	s.runCommand("put", "a", "outside")
	putTS := s.runCommand("put", "b\xff\n", "x\ty\\")
	deleteTS := s.runCommand("delete", "b\xff\n")
	arguments := []string{"watch", `b\xff`, "c", "--escaped", "--after", afterTS, "--until", deleteTS}
	formatLines := func(lines ...string) string {
		return strings.NewReplacer("PUT", putTS, "DELETE", deleteTS, " ", "\t").Replace(strings.Join(lines, "\n"))
	}
	s.requireOutput(formatLines(`put PUT b\xff\x0a x\x09y\\`, `delete DELETE b\xff\x0a`, "resolved DELETE"), arguments...)
	s.requireOutput(formatLines(
		`previous PUT b\xff\x0a `, `put PUT b\xff\x0a x\x09y\\`, `previous DELETE b\xff\x0a x\x09y\\`, `delete DELETE b\xff\x0a`, "resolved DELETE",
	), append(arguments, "--previous-value")...)
	s.requireOutput(formatLines(
		`{"key":"b\\xff\\x0a","value":"x\\x09y\\\\","previous_value":"","is_deleted":false,"commit_ts":"PUT"}`,
		`{"key":"b\\xff\\x0a","previous_value":"x\\x09y\\\\","is_deleted":true,"commit_ts":"DELETE"}`,
		`{"resolved_ts":"DELETE"}`,
	), append(arguments, "--previous-value", "--json")...)
	s.requireOutput(formatLines("resolved DELETE"), "watch", "--after", deleteTS+"\r\n", "--until", " "+deleteTS)

	s.requireFailure("future", "watch", "--after", "2200-01-01T00:00:00Z")
	s.requireFailure("not a Unix time", "watch", "--after", "1700000000")
	s.requireFailure("omit --after", "watch", "--after", "0")
	s.requireFailure("after defaults to now", "watch", "--until", deleteTS)
	s.requireFailure("expected start <= end", "watch", "b", "a")
}
