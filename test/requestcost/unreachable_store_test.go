package requestcost

import (
	"testing"

	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/transport"
)

func TestEachForwardedCallOfATransferCostsOneRoundTrip(t *testing.T) {
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		const maxForwardedCount = 2 // The prewrite and the commit of one range.
		splitAcrossStores(s)
		direct := measureCost(s, func(index int) { runBatchTransfer(s, index) })
		s.Network.PartitionHosts([]string{"client"}, []string{s.FindLeader("b").Name})
		forwarded := measureCost(s, func(index int) { runBatchTransfer(s, 2*operationCount+index) })
		if forwarded.frameCounts[transport.MethodForward] < 1 || forwarded.roundTripCount > direct.roundTripCount+maxForwardedCount {
			t.Errorf("a transfer costs %v: expected forwarded calls, and at most %d round trips more than %g",
				forwarded, maxForwardedCount, direct.roundTripCount)
		}
	})
}
