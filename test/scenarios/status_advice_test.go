package scenarios

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/testutil/knownbug"
	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
)

func TestStatusOffersNoRecoveryThatGivesUpARunningStore(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	knownbug.ExpectFailure(t, "a restarted store that cannot register counts as lost", func() (violation error) {
		scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
			s.SetValues("old", "a")
			stores := s.ListStores()
			down, emptied, restarted := stores[0], stores[1], stores[2]
			restartedID := fmt.Sprint(s.FindNodeID(restarted))
			down.Kill()
			time.Sleep(5 * time.Second)
			emptied.Kill()
			image := emptied.CopyDisk()
			emptied.WipeDisk()
			s.RestartNodes(emptied, restarted)
			time.Sleep(30 * time.Second)
			status, err := s.GetStatus(s.Context)
			s.Require(err)
			match := regexp.MustCompile(`--lost-stores ([0-9,]+)`).FindStringSubmatch(strings.Join(status.Problems, "\n"))
			if match != nil && restarted.IsRunning() && slices.Contains(strings.Split(match[1], ","), restartedID) {
				violation = fmt.Errorf("status offers %q: expected no node_id=%s, which runs on its disk", match[0], restartedID)
			}
			emptied.Kill()
			emptied.RestoreDisk(image)
			s.RestartNodes(down, emptied)
		})
		return violation
	})
}
