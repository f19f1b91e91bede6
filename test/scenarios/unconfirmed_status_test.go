package scenarios

import (
	"strings"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/admin"
	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
)

func TestUnconfirmedLeaderListsNoHolds(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		restoreNewestDisks := rollBackAllMembers(s, s.ListMetaMembers()...)
		partitionFromStores(s)
		s.RestartNodes(s.ListMetaMembers()...)
		session := &admin.Session{Connection: s.Admin}
		_, err := session.GetStatus(s.Context) // It names the stores to start.
		s.Require(err)
		if status, err := session.GetConfirmedStatus(s.WithTimeout(time.Second)); err == nil {
			t.Fatalf("holds=%v: expected an error from a leader on an old disk", status.Holds)
		} else if !strings.Contains(err.Error(), "perkv status") {
			t.Errorf("error=%v: expected the command that has the details", err)
		}
		cutPowerOfNodes(s.ListMetaMembers()...)
		restoreNewestDisks()
		s.Network.HealPartitions()
		s.RestartNodes(s.ListMetaMembers()...)
		status, err := session.FetchConfirmedStatus(s.Context)
		s.Require(err)
		s.Require(checkReportHold(status))
	})
}
