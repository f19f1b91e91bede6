package backup_test

import (
	"testing"

	"github.com/perkv/perkv/internal/testutil/knownbug"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
)

func expectFixtureFailure(t *testing.T, description string, runScenario func(*fixture) (violation error)) {
	testtier.RequireIntegration(t)
	knownbug.ExpectFailure(t, description, func() (violation error) {
		runFixture(t, testcluster.Config{}, func(f *fixture) { violation = runScenario(f) })
		return violation
	})
}
