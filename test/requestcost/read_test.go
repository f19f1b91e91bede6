package requestcost

import (
	"testing"

	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/transport"
)

func TestCostOfRead(t *testing.T) {
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		splitAcrossStores(s)
		s.SetValues("1", "a")
		actual := measureCost(s, func(int) { s.CheckValues() })
		requireCost(s, actual, cost{roundTripCount: 2})
		const probeCount = 0.2 // For each read, to the stores that it does not select.
		if count := actual.frameCounts[transport.MethodAttestRangeTerms]; count > 1+probeCount {
			t.Errorf("a read sends %.2f attestation requests: expected one", count)
		}
	})
}
