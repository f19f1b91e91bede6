package scenarios

import (
	"testing"
	"time"

	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
)

// The running nodes end as in TestMetaRecoversFromPowerLossWithoutAMemberAndADownStore, but a hold is missing. The down store
// returned unseen by the cut-off machine, as TestStoreOutageThatOverlapsTheLossOfAMachineStopsNoTimestamps allows.
func TestOldMachineDoesNotReplaceAMemberAndAStoreThatHadReturned(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		s.SetValues("old", "a")
		members, stores := s.ListMetaMembers(), s.ListStores()
		stores[0].Kill()
		time.Sleep(5 * time.Second)
		cutPowerOfNodes(members[2], stores[2])
		restoreImages := copyDisks(members[1], stores[1])
		s.Require(stores[0].Start())
		createReportHold(s)
		cutPowerOfNodes(members[0], members[1], stores[0], stores[1])
		restoreImages()
		s.RestartNodes(members[1], members[2], stores[1], stores[2])
		requireWaitForHolder(s, members[0], stores[0])
	})
}
