package cli_test

import (
	"testing"

	"github.com/perkv/perkv/internal/testutil/testtier"
)

func TestDeleteRangeCommandDeletesSpansAndPrefixes(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	s := newShell(t)
	s.startCluster("--store-count", "1", "--meta-count", "1")
	for _, key := range []string{"a", "b/1", "b/2", "b0", "c", "d"} {
		s.runCommand("put", key, "value")
	}
	s.requireFailure("<end> is empty", "delete-range", "a", "")
	s.requireFailure("<end> is empty", "delete-range", "a")
	s.requireFailure("the prefix is empty", "delete-range", "--prefix", "")
	s.requireFailure("<end> is set", "delete-range", "--prefix", "a", "b")
	s.requireFailure("is above end", "delete-range", "c", "a")
	s.requireOutput("2", "delete-range", "--prefix", "b/")
	s.requireOutput("a\nb0\nc\nd", "scan", "--keys-only")
	s.requireOutput(`{"deleted_count":1}`, "delete-range", "b", "c", "--json")
	s.requireOutput("2", "delete-range", "b", "--unbounded")
	s.requireOutput("a\tvalue", "scan")
}
