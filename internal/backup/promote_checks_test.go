package backup_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/admin"
	"github.com/perkv/perkv/internal/backup"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// requireNoPromotion requires that the source accepts writes, and that target has not replaced it.
func (f *fixture) requireNoPromotion(target *site) {
	f.t.Helper()
	if successorID, epoch := f.source.getStatus().SuccessorClusterID, target.getStatus().PromotionEpoch; successorID != "" || epoch != 0 {
		f.t.Fatalf("successor_cluster_id=%q promotion_epoch=%d: expected neither", successorID, epoch)
	}
	f.commitRows("probe=1")
}

func TestPromotionThatCannotFinishChangesNeitherCluster(t *testing.T) {
	testtier.RequireIntegration(t)
	type pipeline struct {
		*fixture
		standby  *site
		uploader uploader
		applier  applier
	}
	for name, test := range map[string]struct {
		injectFault     func(pipeline)
		waitsForApplier bool
		expectedText    string
	}{
		"stopped backup":  {func(p pipeline) { p.uploader.killProcess() }, true, "has only reached"},
		"stopped applier": {func(p pipeline) { _ = p.applier.stopProcess() }, true, "has only reached"},
		"gap": {func(p pipeline) {
			_ = p.applier.stopProcess()
			gapTS := p.commitRows("a=1")
			p.waitForBackup(gapTS)
			p.waitForBackup(p.commitRows("b=2"))
			requireSuccess(p.t, p.store.DeleteObject(p.t.Context(), p.findLogObject(gapTS)))
			p.startApplier(p.standby.session)
		}, true, "has only reached"},
		"full standby":                     {func(p pipeline) { p.standby.fillDisk() }, false, "accepts no write"},
		"incident of the standby":          {func(p pipeline) { p.standby.reportLostWrites() }, true, "according to incident 1"},
		"unavailable range of the standby": {func(p pipeline) { p.standby.stopLastRange() }, false, "every range of the standby"},
		"unavailable range of the source":  {func(p pipeline) { p.source.stopLastRange() }, false, "every range of the source"},
	} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, testcluster.Config{}, func(f *fixture) {
				p := pipeline{fixture: f, uploader: f.startFencedBackup()}
				p.standby, p.applier = f.startStandby(testcluster.Config{})
				test.injectFault(p)
				f.commitRows("c=3")
				_, err := backup.PromoteStandby(f.t.Context(), p.standby.session, backup.PromotionOptions{
					Options: backup.Options{RetryTimeout: 20 * time.Second}, WaitsForApplier: test.waitsForApplier, Source: f.source.session,
				})
				f.requireNoPromotion(p.standby)
				requireErrorText(f.t, err, test.expectedText)
			})
		})
	}
}

// stopLastRange moves the only replica of the keys from "z" to a new store, and kills that.
func (s *site) stopLastRange() {
	s.t.Helper()
	requireSuccess(s.t, s.SplitRange(s.t.Context(), []byte("z")))
	// Placement would otherwise move the first range to the empty store too.
	s.Network.SetFilter(func(from, _ string, frame simnet.FrameInfo) simnet.Action {
		return simnet.Action{Drop: strings.HasPrefix(from, "meta") && frame.Method == transport.MethodChangeReplicas}
	})
	added, err := s.AddNode(testcluster.RoleStore)
	requireSuccess(s.t, err)
	findNodeID := s.newScenario().FindNodeID
	requireSuccess(s.t, s.MoveReplica(s.t.Context(), []byte("z"), findNodeID(s.ListStores()[0]), findNodeID(added)))
	added.Kill()
}

// fillDisk returns once the first store has reported a full disk.
func (s *site) fillDisk() {
	s.t.Helper()
	s.ListStores()[0].SetDiskFull(true)
	s.waitForStatus("the disk is full", func(status *admin.Status) bool { return hasProblem(status, "is full") })
}

func (s *site) reportLostWrites() {
	s.t.Helper()
	incident := &pb.Incident{Fingerprint: 1, Kind: pb.IncidentKind_INCIDENT_KIND_ENTRIES_DISCARDED, UnixTimeMs: time.Now().UnixMilli()}
	requireSuccess(s.t, s.Admin.Meta.Call(s.t.Context(), transport.MethodReportIncident, &pb.IncidentReport{Incident: incident}, &pb.Empty{}))
}

func TestOneFullStoreOfTheStandbyPreventsTheFence(t *testing.T) {
	runFixture(t, testcluster.Config{}, func(f *fixture) {
		f.startFencedBackup()
		standby, _ := f.startStandby(testcluster.Config{StoreCount: 3})
		standby.fillDisk()
		_, err := f.promoteWithFence(standby, true)
		f.requireNoPromotion(standby)
		requireErrorText(f.t, err, "is full")
	})
}

func TestRestoreFailsAfterALossInItsCluster(t *testing.T) {
	runForEachBackupKind(t, func(f *fixture) {
		target := startSite(f.t, testcluster.Config{})
		_, err := f.restoreInto(f.t.Context(), target, 0, onFirstProgress(backup.Options{}, backup.PhaseCompare, target.reportLostWrites))
		requireErrorText(f.t, err, "may have lost commits")
	})
}

func TestApplierThatStartsAfterThePromotionRecordsIt(t *testing.T) {
	runFixture(t, testcluster.Config{}, func(f *fixture) {
		f.commitRows("a=1")
		f.startBackup()
		standby, running := f.startStandby(testcluster.Config{})
		_ = running.stopProcess()
		promotionTS := standby.promoteStandby()
		requireErrorText(f.t, f.startApplier(standby.session).waitForExit(), "has been promoted")
		if content := string(readObject(f.t, f.store, "promotion.json")); !strings.Contains(content, fmt.Sprint(promotionTS)) {
			f.t.Errorf("promotion.json has %q: expected timestamp %d", content, promotionTS)
		}
	})
}

// The application cannot learn of the fence from meta, like a client of cluster version 1.
func TestFencedRangesServeNoReadOfAnApplication(t *testing.T) {
	runFixture(t, testcluster.Config{}, func(f *fixture) {
		f.commitRows("a=1")
		snapshot := openSnapshot(f.t, f.source.openSession("application").Client)
		readAllRows(f.t, snapshot)
		_, _, err := snapshot.GetValue(f.t.Context(), []byte("a")) // It fills the version cache.
		requireSuccess(f.t, err)
		f.source.Network.SetFilter(func(from, _ string, frame simnet.FrameInfo) simnet.Action {
			return simnet.Action{Drop: from == "application" && frame.Method == transport.MethodGetCluster}
		})
		f.startFencedBackup()
		standby, _ := f.startStandby(testcluster.Config{})
		_, err = f.promoteWithFence(standby, true)
		requireSuccess(f.t, err)
		_, _, err = snapshot.GetValue(f.t.Context(), []byte("a"))
		requireErrorText(f.t, err, "serves no application")
		for _, err = range snapshot.ScanRange(f.t.Context(), nil, nil, client.ScanOptions{}) {
			requireErrorIs(f.t, err, client.ErrPermissionDenied)
		}
		f.requireSourceRows(f.source, kv.Timestamp(snapshot.GetTimestamp()))
	})
}

func TestRestoredCopyIsNotPromoted(t *testing.T) {
	runFixture(t, testcluster.Config{}, func(f *fixture) {
		f.commitRows("a=1")
		f.startFencedBackup()
		copied := startSite(f.t, testcluster.Config{})
		_, err := f.restoreInto(f.t.Context(), copied, 0, backup.Options{})
		requireSuccess(f.t, err)
		for _, options := range []backup.PromotionOptions{{WaitsForApplier: true, Source: f.source.session}, {Source: f.source.session}, {}} {
			_, err := backup.PromoteStandby(f.t.Context(), copied.session, options)
			f.requireNoPromotion(copied)
			requireErrorText(f.t, err, "not a standby")
		}
	})
}

func (s *site) newScenario() *scenario.Scenario {
	return &scenario.Scenario{Cluster: s.Cluster, T: s.t, Context: s.t.Context()}
}

func TestPromotedClusterFencesItsSourceAfterARecoveryOfMeta(t *testing.T) {
	runFixture(t, testcluster.Config{}, func(f *fixture) {
		f.startFencedBackup()
		standby, _ := f.startStandby(testcluster.Config{})
		standby.promoteStandby()
		member := standby.ListMetaMembers()[0]
		member.WipeDisk()
		requireSuccess(f.t, member.Start())
		standby.newScenario().RecoverMeta()
		standby.session = standby.openSession("operator")

		promotion, err := f.promoteWithFence(standby, true)
		expected := backup.Promotion{SourceClusterID: f.source.getStatus().ClusterID, Epoch: 1, IsSourceFenced: true}
		if err != nil || promotion != expected {
			f.t.Fatalf("promotion=%+v error=%v: expected %+v", promotion, err, expected)
		}
		_, err = f.tryCommit(f.t.Context(), "late=1")
		requireErrorText(f.t, err, "has replaced it")
	})
}

func TestRecoveredStandbyIsPromotedOnlyOnRequest(t *testing.T) {
	testtier.RequireIntegration(t)
	runFixture(t, testcluster.Config{}, func(f *fixture) {
		f.startFencedBackup()
		standby, running := f.startStandby(testcluster.Config{StoreCount: 3})
		var lostIDs []kv.NodeID
		for _, store := range standby.ListStores()[1:] {
			lostIDs = append(lostIDs, standby.newScenario().FindNodeID(store))
			store.WipeDisk()
		}
		standby.newScenario().RecoverRanges(lostIDs...)
		_, err := f.promoteWithFence(standby, true)
		f.requireNoPromotion(standby)
		requireErrorText(f.t, err, "has rebuilt its ranges")
		standby.waitForStatus("the applier names the recovery", func(status *admin.Status) bool {
			return strings.Contains(status.Restore.Failure, "has rebuilt its ranges")
		})

		var events []string
		promotion, err := backup.PromoteStandby(f.t.Context(), standby.session, backup.PromotionOptions{
			Options: backup.Options{ReportEvent: func(line string) { events = append(events, line) }}, Source: f.source.session,
		})
		if err != nil || promotion.HasEveryCommit || !strings.Contains(strings.Join(events, "\n"), "has rebuilt its ranges") {
			f.t.Fatalf("promotion=%+v events=%q error=%v: expected a warning, and no claim of every commit", promotion, events, err)
		}
		requireErrorIs(f.t, running.waitForExit(), errPromoted)
	})
}
