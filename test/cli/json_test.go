package cli_test

import (
	"math"
	"path/filepath"
	"strings"
	"testing"

	"github.com/perkv/perkv/internal/testutil/testtier"
)

// checkNumbersAreExact fails if value holds a number that a float64, the number type of jq and JavaScript, may round.
func checkNumbersAreExact(t *testing.T, path string, value any) {
	t.Helper()
	switch value := value.(type) {
	case float64:
		if math.Abs(value) >= 1<<53 {
			t.Errorf("%s is the number %.0f: expected a string", path, value)
		}
	case []any:
		for _, element := range value {
			checkNumbersAreExact(t, path+"[]", element)
		}
	case map[string]any:
		for name, field := range value {
			checkNumbersAreExact(t, path+"."+name, field)
		}
	}
}

func TestJSONOutputIsExactInFloat64(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	source, target, backupDirectory := newShell(t), newShell(t), filepath.Join(t.TempDir(), "backup")
	source.startCluster("--store-count", "1", "--meta-count", "1", "--no-gateway")
	cluster := target.startCluster("--store-count", "1", "--meta-count", "1", "--no-gateway")
	checkCommands := func(s *shell, commands ...string) {
		for _, command := range commands {
			for line := range strings.Lines(s.runCommand(strings.Fields(command + " --json")...)) {
				checkNumbersAreExact(t, command+": ", decodeJSON[any](t, line))
			}
		}
	}
	checkCommands(source, "put a 1", "delete b", "get a", "scan", "backup --output "+backupDirectory)
	// A restore sets both safe points.
	checkCommands(target, "restore --verify-only --input "+backupDirectory, "restore --input "+backupDirectory,
		"snapshot hold audit", "status", "range list", "range check", "version",
		"cluster start --directory "+cluster.Directory, "bench wallet --wallet-count 100 --rate 10 --duration 1s")
	_, body, err := fetchURL(nil, "http://"+cluster.Nodes[0].HTTPAddress+"/api/status")
	requireSuccess(t, err)
	requireFields(t, decodeJSON[any](t, body), "status")
	checkNumbersAreExact(t, "/api/status: ", decodeJSON[any](t, body))

	commitTS := decodeJSON[map[string]string](t, source.runCommand("put", "a", "2", "--json"))["commit_ts"]
	source.requireOutput("2", "get", "a", "--at", commitTS)
}
