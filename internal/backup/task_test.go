package backup_test

import (
	"context"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/admin"
	"github.com/perkv/perkv/internal/backup"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/testutil/faultstore"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
)

// interruptRestore cancels a restore of ts once it has loaded its base.
func (f *fixture) interruptRestore(target *site, ts kv.Timestamp) {
	f.t.Helper()
	ctx, cancel := context.WithCancel(f.t.Context())
	defer cancel()
	store := f.store.NewView()
	_, err := f.restoreInto(ctx, target, ts, onFirstProgress(backup.Options{Store: store}, backup.PhaseCompare, func() {
		store.SetInterceptor(func(faultstore.Call) error { // The next call reads the log.
			cancel()
			return faultstore.ErrOutage
		})
	}))
	requireErrorIs(f.t, err, context.Canceled)
}

// createBackupWithTwoBases returns the timestamp of a commit between the bases.
func (f *fixture) createBackupWithTwoBases() kv.Timestamp {
	f.commitRows("a=1")
	running := f.startBackup()
	middleTS := f.commitRows("between=1")
	requireSuccess(f.t, running.stopProcess())
	f.options.FullInterval = 3 * time.Second
	running = f.startUploader()
	waitUntil(f.t, "a second base is finished", func() bool { return len(f.listBackup().Bases) > 1 })
	f.commitRows("a=2")
	requireSuccess(f.t, running.stopProcess())
	return middleTS
}

// One restore plans from the newer base. Before its claim, another loads the older one.
func TestRestoreWhosePlanIsOutdatedAtItsClaimFails(t *testing.T) {
	for _, changesTarget := range []bool{false, true} {
		runFixture(t, testcluster.Config{}, func(f *fixture) {
			middleTS, target := f.createBackupWithTwoBases(), startSite(f.t, testcluster.Config{})
			var once sync.Once
			_, err := f.restoreInto(f.t.Context(), target, 0, backup.Options{
				ChangesTarget: changesTarget, ReportProgress: func(backup.Progress) { once.Do(func() { f.interruptRestore(target, middleTS) }) },
			})
			requireError(f.t, err, map[bool]string{false: "its unfinished restore leads to", true: "another restore has started"}[changesTarget])
			_, err = f.restoreInto(f.t.Context(), target, middleTS, backup.Options{})
			requireSuccess(f.t, err)
			f.requireSourceRows(target, middleTS)
		})
	}
}

func TestRepeatedRestoreKeepsTheTimeOfItsFirstRun(t *testing.T) {
	runFixture(t, testcluster.Config{}, func(f *fixture) {
		f.commitRows("price=old")
		f.startBackup()
		goodTS := f.commitRows("price=good")
		f.waitForBackup(goodTS)
		atTarget, newestTarget := startSite(f.t, testcluster.Config{}), startSite(f.t, testcluster.Config{})
		f.interruptRestore(atTarget, goodTS)
		f.interruptRestore(newestTarget, 0)
		badTS := f.commitRows("price=bad")
		f.waitForBackup(badTS)

		for _, ts := range []kv.Timestamp{badTS, 0} { // The first is a relative time that has been resolved again.
			_, err := f.restoreInto(f.t.Context(), atTarget, ts, backup.Options{})
			requireError(f.t, err, "finish it with --at")
		}
		_, err := backup.FollowBackup(f.t.Context(), atTarget.session, backup.Options{Store: f.store})
		requireError(f.t, err, "finish it with --at")
		_, err = f.restoreInto(f.t.Context(), atTarget, badTS, backup.Options{ChangesTarget: true})
		requireSuccess(f.t, err)
		f.requireSourceRows(atTarget, badTS)

		summary, err := f.restoreInto(f.t.Context(), newestTarget, 0, backup.Options{})
		if requireSuccess(f.t, err); summary.Timestamp >= badTS {
			f.t.Fatalf("the repetition has restored %d: expected less than %d", summary.Timestamp, badTS)
		}
		f.requireSourceRows(newestTarget, goodTS)
	})
}

func TestRepeatedRestoreRejectsAnotherBackupOfItsCluster(t *testing.T) {
	runFixture(t, testcluster.Config{}, func(f *fixture) {
		f.commitRows("a=1")
		lastTS, target := f.createStoppedBackup(), startSite(f.t, testcluster.Config{})
		f.interruptRestore(target, lastTS)
		requireSuccess(f.t, backup.UnregisterBackup(f.t.Context(), f.source.session, f.store.GetLocation()))
		f.store = faultstore.NewStore()
		f.createStoppedBackup()
		_, err := f.restoreInto(f.t.Context(), target, lastTS, backup.Options{ChangesTarget: true})
		requireError(f.t, err, "reads another backup of cluster")
	})
}

func TestExpiryKeepsTheBaseOfARestoreUntilItsEnd(t *testing.T) {
	runFixture(t, testcluster.Config{}, func(f *fixture) {
		middleTS, target := f.createBackupWithTwoBases(), startSite(f.t, testcluster.Config{})
		f.options.Retention = time.Second
		_, err := f.restoreInto(f.t.Context(), target, middleTS, onFirstProgress(backup.Options{}, backup.PhaseVerify, func() {
			f.startUploader()
			time.Sleep(5 * time.Second)
		}))
		requireSuccess(f.t, err)
		f.requireSourceRows(target, middleTS)
		waitUntil(f.t, "the first base has expired", func() bool { return f.listBackup().Bases[0].Timestamp > middleTS })
	})
}

func TestRepeatedRestoreNamesItsExpiredBase(t *testing.T) {
	testtier.RequireIntegration(t)
	runFixture(t, testcluster.Config{}, func(f *fixture) {
		middleTS, target := f.createBackupWithTwoBases(), startSite(f.t, testcluster.Config{})
		ctx, cancel := context.WithCancel(f.t.Context())
		defer cancel()
		_, err := f.restoreInto(ctx, target, middleTS, onFirstProgress(backup.Options{}, backup.PhaseRestore, cancel))
		requireErrorIs(f.t, err, context.Canceled)
		f.options.FullInterval, f.options.Retention, f.options.HoldTTL = time.Hour, time.Minute, time.Minute
		running := f.startUploader()
		time.Sleep(2 * time.Minute) // The lease of the restore lapses after 3 minutes, although the backup restarts.
		requireSuccess(f.t, f.verifyAt(middleTS))
		running.killProcess()
		f.startUploader()
		time.Sleep(90 * time.Second)
		requireErrorIs(f.t, f.verifyAt(middleTS), backup.ErrNotCovered)
		_, err = f.restoreInto(f.t.Context(), target, middleTS, backup.Options{})
		requireError(f.t, err, "has expired or is unusable")
	})
}

func TestRestoreThatIsInterruptedDuringItsVerificationKeepsItsTime(t *testing.T) {
	runFixture(t, testcluster.Config{}, func(f *fixture) {
		f.commitRows("price=old")
		f.startBackup()
		goodTS, badTS := f.commitRows("price=good"), f.commitRows("price=bad")
		f.waitForBackup(badTS)
		target := startSite(f.t, testcluster.Config{})
		ctx, cancel := context.WithCancel(f.t.Context())
		defer cancel()
		_, err := f.restoreInto(ctx, target, goodTS, onFirstProgress(backup.Options{}, backup.PhaseVerify, cancel))
		requireErrorIs(f.t, err, context.Canceled)
		_, err = f.restoreInto(f.t.Context(), target, badTS, backup.Options{})
		requireError(f.t, err, "finish it with --at")
		_, err = f.restoreInto(f.t.Context(), target, goodTS, backup.Options{})
		requireSuccess(f.t, err)
		f.requireSourceRows(target, goodTS)
		if holds := target.getStatus().Holds; slices.ContainsFunc(holds, func(hold admin.Hold) bool { return strings.HasPrefix(hold.Name, "restore") }) {
			f.t.Fatalf("holds=%v: expected none of the restore", holds)
		}
	})
}

// The restore of a single backup by cluster version 2 protects no range, so the log has its marker and a part of its rows.
func TestTimeAtWhichTheSourceHeldAnUnfinishedRestoreIsRejected(t *testing.T) {
	runFixture(t, testcluster.Config{}, func(f *fixture) {
		f.startBackup()
		emptyTS := f.fetchTimestamp()
		f.commitRows(backup.MarkerKey + "=unfinished")
		partialTS := f.commitRows("a=1")
		f.waitForBackup(partialTS)
		f.commitRows("z=1")
		finishedTS := f.commitRows(backup.MarkerKey)
		f.waitForBackup(finishedTS)
		requireError(f.t, f.verifyAt(partialTS), "held an unfinished restore")
		requireError(f.t, f.verifyAt(finishedTS-1), "held an unfinished restore")
		f.requireRestore(emptyTS)
		f.requireRestore(finishedTS)
	})
}

func TestBackupThatPrecedesThePromotionOfItsClusterPassesOnTheLineage(t *testing.T) {
	runFixture(t, testcluster.Config{}, func(f *fixture) {
		f.startBackup()
		second := &fixture{t: f.t, source: startSite(f.t, testcluster.Config{}), store: faultstore.NewStore(), options: f.options}
		second.startBackup()
		f.startApplier(second.source.session)
		second.source.waitForStandby(f.fetchTimestamp())
		second.source.promoteStandby()
		second.waitForLaterBase()
		third, _ := second.startStandby(testcluster.Config{})
		if third.promoteStandby(); third.getStatus().PromotionEpoch != 2 {
			f.t.Fatalf("promotion_epoch=%d: expected 2", third.getStatus().PromotionEpoch)
		}
	})
}
