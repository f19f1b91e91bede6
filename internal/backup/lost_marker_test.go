package backup_test

import (
	"strings"
	"testing"

	"github.com/perkv/perkv/internal/admin"
	"github.com/perkv/perkv/internal/backup"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
)

func TestStandbyThatLostItsMarkerIsNotPromoted(t *testing.T) {
	testtier.RequireIntegration(t)
	runFixture(t, testcluster.Config{}, func(f *fixture) {
		const expected = "the marker of its restore is gone"
		f.startBackup()
		standby, _ := f.startStandby(testcluster.Config{StoreCount: 4})
		s := standby.newScenario()
		var lostIDs []kv.NodeID
		lost := s.ListReplicaStores(backup.MarkerKey)
		for _, store := range lost {
			lostIDs = append(lostIDs, s.FindNodeID(store))
		}
		for _, store := range lost {
			store.WipeDisk()
		}
		s.RecoverRanges(lostIDs...)
		standby.waitForStatus("the applier names the loss", func(status *admin.Status) bool {
			return strings.Contains(status.Restore.Failure, expected)
		})
		_, err := backup.PromoteStandby(f.t.Context(), standby.session, backup.PromotionOptions{})
		requireErrorText(f.t, err, expected)
		requireErrorText(f.t, f.startApplier(standby.session).waitForExit(), expected)
	})
}
