package backup_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/backup"
	"github.com/perkv/perkv/internal/testutil/knownbug"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

func expectFixtureFailure(t *testing.T, description string, runScenario func(*fixture) (violation error)) {
	testtier.RequireIntegration(t)
	knownbug.ExpectFailure(t, description, func() (violation error) {
		runFixture(t, testcluster.Config{}, func(f *fixture) { violation = runScenario(f) })
		return violation
	})
}

func TestShortListingOfABackupWithoutAnEndRecordIsRejected(t *testing.T) {
	expectFixtureFailure(t, "a backup of cluster version 2 has no end record", func(f *fixture) error {
		lastTS := f.createStoppedBackup()
		requireSuccess(f.t, f.store.DeleteObject(f.t.Context(), "end.json"))
		store := omittingStore{f.store, func(path string) bool { return strings.HasSuffix(path, ".log") }}
		if summary, err := backup.VerifyBackup(f.t.Context(), backup.RestoreOptions{Options: backup.Options{Store: store}}); err == nil && summary.Timestamp < lastTS {
			return fmt.Errorf("the verification has selected %d: expected at least %d, or a failure", summary.Timestamp, lastTS)
		}
		return nil
	})
}

func TestIncidentOfALostPeerCausesAGap(t *testing.T) {
	expectFixtureFailure(t, "a peer_lost incident causes no gap, although it may have lost writes", func(f *fixture) error {
		f.startBackup()
		report := &pb.IncidentReport{Incident: &pb.Incident{Fingerprint: 1, Kind: pb.IncidentKind_INCIDENT_KIND_PEER_LOST}}
		requireSuccess(f.t, f.source.Admin.Meta.Call(f.t.Context(), transport.MethodReportIncident, report, &pb.Empty{}))
		f.waitForBackup(f.commitRows("a=1"))
		if windows := f.listBackup().Windows; len(windows) == 1 {
			return fmt.Errorf("windows=%v: expected two", windows)
		}
		return nil
	})
}

func TestStandbyServesNoUnfinishedRestoreOfItsSource(t *testing.T) {
	expectFixtureFailure(t, "a running standby applies an unprotected restore by cluster version 2", func(f *fixture) error {
		f.startBackup()
		standby, _ := f.startStandby(testcluster.Config{})
		f.commitRows(backup.MarkerKey + "=unfinished")
		f.waitForBackup(f.commitRows("a=1"))
		time.Sleep(2 * time.Second)
		if rows := standby.readRows(); len(rows) > 0 {
			return fmt.Errorf("the standby has the rows %v: expected none", rows)
		}
		return nil
	})
}
