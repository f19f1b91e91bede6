package requestcost

import (
	"testing"

	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/testcluster"
)

func TestCostOfRead(t *testing.T) {
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		splitAcrossStores(s)
		s.SetValues("1", "a")
		actual := measureCost(s, func(int) { s.CheckValues() })
		requireCost(s, actual, cost{roundTripCount: 3})
	})
}
