package backup_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/backup"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/testutil/faultstore"
	"github.com/perkv/perkv/internal/testutil/testcluster"
)

// runForEachBackupKind calls test with a fixture whose store has a single or a continuous backup of several ranges.
func runForEachBackupKind(t *testing.T, test func(*fixture)) {
	for _, isContinuous := range []bool{false, true} {
		t.Run(fmt.Sprint("is_continuous=", isContinuous), func(t *testing.T) {
			runFixture(t, testcluster.Config{}, func(f *fixture) {
				requireSuccess(f.t, f.source.session.Client.SplitRanges(f.t.Context(), [][]byte{[]byte("g"), []byte("n"), []byte("t")}))
				f.commitRows("a=-5", "h=-5", "o=5", "u=5")
				if isContinuous {
					requireSuccess(f.t, f.startBackup().stopProcess())
				} else {
					snapshot := openSnapshot(f.t, f.source.session.Client)
					_, err := backup.CreateBackup(f.t.Context(), f.source.session, snapshot, backup.Options{Store: f.store})
					requireSuccess(f.t, err)
				}
				test(f)
			})
		})
	}
}

// restoreFirstFile leaves target with an unfinished restore that has loaded one file.
func (f *fixture) restoreFirstFile(target *site) {
	f.t.Helper()
	ctx, cancel := context.WithCancel(f.t.Context())
	defer cancel()
	options := onFirstProgress(backup.Options{}, backup.PhaseRestore, cancel)
	options.Concurrency = 1
	_, err := f.restoreInto(ctx, target, 0, options)
	requireErrorIs(f.t, err, context.Canceled)
}

func TestUnfinishedRestoreShowsOnlyItsMarker(t *testing.T) {
	runForEachBackupKind(t, func(f *fixture) {
		target := startSite(f.t, testcluster.Config{})
		database := target.session.Client
		emptyTS := openSnapshot(f.t, database).GetTimestamp()
		runningFeed := startProcess(f.t, func(ctx context.Context) error { return findRestoredChange(ctx, database, emptyTS) })
		f.restoreFirstFile(target)

		snapshot := openSnapshot(f.t, database)
		for name, read := range map[string]func(context.Context) error{
			"get": func(ctx context.Context) error {
				_, _, err := snapshot.GetValue(ctx, []byte("a"))
				return err
			},
			"scan": func(ctx context.Context) error {
				for _, err := range snapshot.ScanRange(ctx, []byte("a"), nil, client.ScanOptions{}) {
					return err
				}
				return nil
			},
			"feed": func(ctx context.Context) error { return findRestoredChange(ctx, database, emptyTS) },
		} {
			ctx, cancel := context.WithTimeout(f.t.Context(), 2*time.Second)
			if err := read(ctx); !errors.Is(err, client.ErrUnavailable) {
				f.t.Errorf("%s has the error %v: expected ErrUnavailable", name, err)
			}
			cancel()
		}
		for name, write := range listWrites(f.t.Context(), database) {
			if err := write(); !errors.Is(err, client.ErrPermissionDenied) {
				f.t.Errorf("%s has the error %v: expected ErrPermissionDenied", name, err)
			}
		}
		if _, hasMarker, err := snapshot.GetValue(f.t.Context(), []byte(backup.MarkerKey)); err != nil || !hasMarker {
			f.t.Errorf("has_marker=%t error=%v: expected a readable marker", hasMarker, err)
		}

		summary, err := f.restoreInto(f.t.Context(), target, 0, backup.Options{})
		requireSuccess(f.t, err)
		f.requireSourceRows(target, summary.Timestamp)
		requireErrorIs(f.t, runningFeed.waitForExit(), client.ErrSnapshotTooOld)
	})
}

// findRestoredChange returns the error of a feed from afterTS, or one that names its first change of another key than the marker.
func findRestoredChange(ctx context.Context, database *client.Client, afterTS client.Timestamp) error {
	for batch, err := range database.WatchChanges(ctx, nil, nil, client.WatchOptions{After: afterTS}) {
		if err != nil {
			return err
		}
		for _, change := range batch.Changes {
			if !kv.IsRestoreMarker(change.Key) {
				return fmt.Errorf("the feed has delivered key=%q", change.Key)
			}
		}
	}
	return nil
}

func TestContinuousBackupOfTheTargetNeverHoldsAPartOfARestore(t *testing.T) {
	runForEachBackupKind(t, func(f *fixture) {
		target := startSite(f.t, testcluster.Config{})
		next := &fixture{t: f.t, source: target, store: faultstore.NewStore(), options: f.options}
		next.startBackup()
		restoreNewest := func() map[string]string {
			copied := startSite(f.t, testcluster.Config{})
			defer copied.Close()
			_, err := next.restoreInto(f.t.Context(), copied, 0, backup.Options{})
			requireSuccess(f.t, err)
			return copied.readRows()
		}
		f.restoreFirstFile(target)
		partialTS := next.fetchTimestamp()
		time.Sleep(5 * time.Second)
		if rows := restoreNewest(); len(rows) > 0 {
			f.t.Errorf("the backup of the unfinished restore has the rows %v: expected none", rows)
		}
		if restorableTS := target.getStatus().Backups[0].RestorableTS; restorableTS >= partialTS {
			f.t.Errorf("restorable_ts=%d: expected a timestamp before %d", restorableTS, partialTS)
		}

		_, err := f.restoreInto(f.t.Context(), target, 0, backup.Options{})
		requireSuccess(f.t, err)
		next.waitForBackup(next.fetchTimestamp())
		if rows := restoreNewest(); len(rows) != 4 {
			f.t.Errorf("the backup of the finished restore has the rows %v: expected 4", rows)
		}
		requireErrorIs(f.t, next.verifyAt(partialTS), backup.ErrNotCovered)
	})
}

func TestRestoreProtectsAndFinishesAnUnprotectedOneOfAnEarlierRelease(t *testing.T) {
	runFixture(t, testcluster.Config{}, func(f *fixture) {
		f.commitRows("a=1", "b=2")
		summary, err := backup.CreateBackup(f.t.Context(), f.source.session, openSnapshot(f.t, f.source.session.Client), backup.Options{Store: f.store})
		requireSuccess(f.t, err)
		target := startSite(f.t, testcluster.Config{})
		markerValue := fmt.Appendf(nil, "cluster_id=%s timestamp=%d run=earlier", summary.ClusterID, summary.Timestamp)
		_, err = target.session.Client.ExecuteBatch(f.t.Context(),
			client.SetValue([]byte(backup.MarkerKey), markerValue), client.SetValue([]byte("a"), []byte("1")))
		requireSuccess(f.t, err)
		f.restoreFirstFile(target)
		_, err = target.session.Client.ExecuteBatch(f.t.Context(), client.DeleteKey([]byte("a")))
		requireErrorIs(f.t, err, client.ErrPermissionDenied)
		_, err = f.restoreInto(f.t.Context(), target, 0, backup.Options{})
		requireSuccess(f.t, err)
		f.requireSourceRows(target, summary.Timestamp)
	})
}
