package scenarios

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/node"
	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
)

func TestMetaServesAndReportsWithoutFreeDiskSpace(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	useSmallSegments := func(n *testcluster.Node, config *node.Config) {
		if strings.HasPrefix(n.Name, "meta") {
			config.MemoryLimit = 128 << 20
		}
	}
	scenario.Run(t, testcluster.Config{ConfigureNode: useSmallSegments}, func(s *scenario.Scenario) {
		s.SetValues("old", "a")
		for _, member := range s.ListMetaMembers() {
			member.SetDiskFull(true)
			member.SetDiskExhausted(true)
		}
		for index := range 3000 { // The log passes through each of its segments several times, and the state grows.
			ctx := s.WithTimeout(scenario.FailoverBound)
			s.Require(s.Client.CreateHold(ctx, fmt.Sprint("hold", index%100), client.Timestamp(s.GetTimestamp()), time.Hour))
			time.Sleep(10 * time.Millisecond)
		}
		s.WaitForProblem("is full")
		for _, member := range s.ListMetaMembers() {
			if err := member.CheckHealth(); err == nil || s.SumMetric("perkv_member_is_disk_full", member) != 1 {
				s.T.Errorf("%s has health=%v: expected an error and perkv_member_is_disk_full=1", member.Name, err)
			}
			member.CutPower(50)
		}
		for _, member := range s.ListMetaMembers() {
			s.Require(member.Start())
		}
		s.SetValues("new", "a")
		for _, member := range s.ListMetaMembers() {
			member.SetDiskFull(false)
			member.SetDiskExhausted(false)
		}
	})
}
