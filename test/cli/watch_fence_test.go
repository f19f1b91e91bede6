package cli_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/perkv/perkv/internal/testutil/testtier"
)

func TestWatchOfAFencedPrimaryPrintsItsCommitsAndFails(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	p := startClusterPair(t)
	lastTS := p.source.putKey("step", "last")
	afterFlag := fmt.Sprint("--after=", lastTS-1)
	running := p.source.startCommand("watch", afterFlag)
	p.standby.runCommand("promote", "--source-endpoints", strings.Join(p.sourceCluster.Endpoints, ","))
	p.source.waitForExit(running, 2, "`perkv promote` has replaced this cluster: watch")
	if output := p.source.waitForExit(p.source.startCommand("watch", afterFlag), 2, "from a new snapshot"); !strings.Contains(output, "step\tlast") {
		t.Errorf("a later watch has printed %q: expected the last commit", output)
	}
	p.source.runCommand("watch", afterFlag, fmt.Sprint("--until=", lastTS))
}
