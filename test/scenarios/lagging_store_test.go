package scenarios

import (
	"strings"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// An operator may stop the next store once status lists no problem, so every store must then have the earlier commits.
func TestStatusReportsAStoreThatIsFarBehindWithoutARestart(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	for _, fault := range []string{"pause", "partition", "slow_link"} {
		t.Run(fault, func(t *testing.T) {
			scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
				lagging := scenario.ExcludeNodes(s.ListStores(), s.FindLeader("a"))[0]
				others := scenario.ExcludeNodes(s.ListStores(), lagging)
				for _, other := range others {
					s.Network.SetLink(other.Name, lagging.Name, simnet.Link{BytesPerSecond: 512 << 10})
				}
				switch fault {
				case "pause":
					s.Network.PauseHost(lagging.Name)
				case "partition":
					s.Network.IsolateHost(lagging.Name)
				}
				if fault != "slow_link" {
					s.WaitForProblem(lagging.Address + " is down")
				}
				for range 100 {
					s.SetValues(strings.Repeat("v", 64<<10), "a")
				}
				time.Sleep(3 * time.Second) // Leaders compare the followers with the commit index of a second earlier.
				s.Network.ResumeHost(lagging.Name)
				s.Network.HealPartitions()

				isReported := false
				s.WaitForStatus(func(status *pb.GetStatusResponse) bool {
					isReported = isReported || hasProblem(status, lagging.Address+" lacks recent commits") && lagging.CheckHealth() != nil
					return len(status.Problems) == 0
				})
				if !isReported {
					t.Error("expected a problem and a failed health check for the lagging store")
				}
				s.Require(s.WaitUntilHealthy(s.Context))
				s.Require(others[0].Stop())
				s.RequireDuration(2*time.Second, func() { s.SetValues("value", "a") })
				s.Require(others[0].Start())
			})
		})
	}
}
