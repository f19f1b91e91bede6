package recovery

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/admin"
	"github.com/perkv/perkv/internal/backup"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/testutil/faultstore"
	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
)

func openAdminSession(s *scenario.Scenario) *admin.Session {
	return &admin.Session{Connection: s.Admin, Client: s.Client}
}

// startUploader runs a continuous backup to a view of store, whose calls intercept decides.
func startUploader(s *scenario.Scenario, store *faultstore.Store, fullInterval time.Duration, intercept func(faultstore.Call) error) (kill func()) {
	view := store.NewView()
	view.SetInterceptor(intercept)
	ctx, cancel := context.WithCancel(s.Context)
	var uploader sync.WaitGroup
	uploader.Go(func() {
		_, _ = backup.RunContinuousBackup(ctx, openAdminSession(s), backup.ContinuousOptions{
			Options: backup.Options{Store: view}, FullInterval: fullInterval, Retention: time.Hour, HoldTTL: time.Hour,
		})
	})
	return func() {
		view.StartOutage()
		cancel()
		uploader.Wait()
	}
}

func waitForWindow(s *scenario.Scenario, store *faultstore.Store, ts kv.Timestamp) (listing backup.Listing) {
	s.T.Helper()
	s.Require(retry.WaitUntil(s.Context, func() (err error) {
		listing, err = backup.ListBackup(s.Context, backup.Options{Store: store})
		if count := len(listing.Windows); err == nil && (count == 0 || listing.Windows[count-1].LastTS < ts) {
			err = fmt.Errorf("windows=%v: expected them to reach %d", listing.Windows, ts)
		}
		return err
	}))
	return listing
}

// commitLostRow commits the key "z" on every store but the first. loseRow destroys those stores, and recovers the cluster.
func commitLostRow(s *scenario.Scenario) (loseRow func()) {
	survivor, lost := s.ListStores()[0], s.ListStores()[1:]
	moveLeaders(s, lost[0], "a", "z")
	time.Sleep(replicationDelay)
	dropRaftMessages(s, func(_, to string) bool { return to == survivor.Name })
	s.SetValues("lost", "z")
	return func() {
		lostIDs := destroyDisks(s, lost...)
		s.Network.SetFilter(nil)
		s.RecoverRanges(lostIDs...)
		s.ExpectValues(scenario.Absent, "z")
		startNodes(s, lost...)
	}
}

// A base has a commit that the log has yet to store, and that a recovery then gives up.
func TestBaseThatIsAheadOfTheLogAtARecoveryIsNeverRestoredWithLaterCommits(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		store := faultstore.NewStore()
		s.SetValues("before", "a")
		kill := startUploader(s, store, time.Hour, nil)
		waitForWindow(s, store, s.GetTimestamp())
		kill()
		time.Sleep(30 * time.Second) // The bound of the recovery passes the cursor.
		s.SetValues("later", "a")
		loseRow := commitLostRow(s)
		kill = startUploader(s, store, time.Second, func(call faultstore.Call) error {
			if call.IsLogWrite() {
				return faultstore.ErrOutage
			}
			return call.Run()
		})
		time.Sleep(5 * time.Second)
		kill()
		loseRow()

		defer startUploader(s, store, time.Hour, nil)()
		listing := waitForWindow(s, store, s.GetTimestamp())
		if newest := listing.Bases[len(listing.Bases)-1]; newest.RowCount != 1 {
			s.T.Fatalf("listing=%+v: expected a newest base without the lost row", listing)
		}
	})
}

// Cluster version 2 could finish such a base, which the test moves from a single backup into the continuous one.
func TestFinishedBaseThatIsAheadOfTheLogAtARecoveryCausesAGap(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		store, single := faultstore.NewStore(), faultstore.NewStore()
		s.SetValues("before", "a")
		kill := startUploader(s, store, time.Hour, nil)
		waitForWindow(s, store, s.GetTimestamp())
		kill()
		time.Sleep(30 * time.Second) // The bound of the recovery passes the cursor.
		s.SetValues("later", "a")
		loseRow := commitLostRow(s)
		summary, err := createSingleBackup(s, single, 0)
		s.Require(err)
		names, err := single.ListDirectory(s.Context, "", "")
		s.Require(err)
		for _, name := range names {
			content, err := single.GetObject(s.Context, name, 1<<20, nil)
			s.Require(err)
			s.Require(store.PutObject(s.Context, fmt.Sprintf("base/%020d-%s/%s", summary.Timestamp, summary.ClusterID, name), content))
		}
		loseRow()

		defer startUploader(s, store, time.Hour, nil)()
		listing := waitForWindow(s, store, s.GetTimestamp())
		if newest := listing.Bases[len(listing.Bases)-1]; newest.RowCount != 1 {
			s.T.Fatalf("listing=%+v: expected a newest base without the lost row", listing)
		}
	})
}

// createSingleBackup copies the snapshot at ts, or the present one if ts is 0.
func createSingleBackup(s *scenario.Scenario, store *faultstore.Store, ts kv.Timestamp) (backup.Summary, error) {
	if ts == 0 {
		ts = s.GetTimestamp()
	}
	snapshot, err := s.Client.OpenSnapshotAt(s.Context, client.Timestamp(ts))
	s.Require(err)
	defer snapshot.Close()
	return backup.CreateBackup(s.Context, openAdminSession(s), snapshot, backup.Options{Store: store, Concurrency: 1})
}

// blockFirstDataFile returns an interceptor that fails the first write of a data file, and each later one until release is called.
func blockFirstDataFile() (intercept func(faultstore.Call) error, isBlocked chan struct{}, release func()) {
	var isReleased atomic.Bool
	isBlocked = make(chan struct{})
	reportBlock := sync.OnceFunc(func() { close(isBlocked) })
	return func(call faultstore.Call) error {
		if call.IsWrite && strings.HasSuffix(call.Name, ".data") && !isReleased.Load() {
			reportBlock()
			return faultstore.ErrOutage
		}
		return call.Run()
	}, isBlocked, func() { isReleased.Store(true) }
}

func TestSingleBackupThatSpansARecoveryFails(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		s.SplitRanges("m")
		s.SetValues("before", "a")
		loseRow, store := commitLostRow(s), faultstore.NewStore()
		intercept, isBlocked, release := blockFirstDataFile()
		store.SetInterceptor(intercept)
		snapshotTS, errs := s.GetTimestamp(), make(chan error, 1)
		go func() {
			_, err := createSingleBackup(s, store, snapshotTS)
			errs <- err
		}()
		<-isBlocked
		loseRow()
		release()
		requireErrorText(s, <-errs, "a recovery has rebuilt")
		_, err := createSingleBackup(s, store, snapshotTS)
		requireErrorText(s, err, "a recovery has rebuilt")
		_, err = createSingleBackup(s, store, 0)
		s.Require(err)
	})
}

func TestBaseThatSpansARecoveryIsDiscarded(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		s.SetValues("before", "a")
		loseRow, store := commitLostRow(s), faultstore.NewStore()
		intercept, isBlocked, release := blockFirstDataFile()
		defer startUploader(s, store, time.Hour, intercept)()
		<-isBlocked
		loseRow()
		recoveredTS := s.GetTimestamp()
		release()
		if listing := waitForWindow(s, store, recoveredTS); len(listing.Bases) != 1 || listing.Bases[0].RowCount != 1 {
			s.T.Fatalf("listing=%+v: expected one base, without the lost row", listing)
		}
	})
}

func TestRestoreWhoseClusterIsRecoveredBeforeItsEndFails(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		store := faultstore.NewStore()
		kill := startUploader(s, store, time.Hour, nil)
		waitForWindow(s, store, s.GetTimestamp())
		_, err := s.Client.ExecuteBatch(s.Context, client.SetValue([]byte("a"), nil))
		s.Require(err)
		targetTS := s.GetTimestamp()
		waitForWindow(s, store, targetTS)
		kill()
		_, err = s.Client.ExecuteBatch(s.Context, client.DeleteKey([]byte("a"))) // The empty cluster is the target too.
		s.Require(err)

		lost := s.ListStores()[1:]
		recoverCluster := sync.OnceFunc(func() {
			time.Sleep(replicationDelay)
			s.RecoverRanges(destroyDisks(s, lost...)...)
			startNodes(s, lost...)
		})
		options := backup.Options{Store: store, ReportProgress: func(progress backup.Progress) {
			if progress.Phase == backup.PhaseReplay {
				recoverCluster()
			}
		}}
		_, err = backup.RestoreBackup(s.Context, openAdminSession(s), backup.RestoreOptions{Options: options, TargetTS: targetTS})
		requireErrorText(s, err, "restore into a new cluster")
	})
}

// The recovered meta lacks the reports that the backup has had acknowledged, although the stores have lost nothing.
func TestRecoveryOfMetaCausesNoGapInABackup(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		store := faultstore.NewStore()
		defer startUploader(s, store, time.Hour, nil)()
		waitForWindow(s, store, s.GetTimestamp())
		loseMeta(s)
		s.RecoverMeta()
		s.SetValues("later", "a")
		if listing := waitForWindow(s, store, s.GetTimestamp()); len(listing.Windows) != 1 {
			s.T.Fatalf("listing=%+v: expected one window", listing)
		}
	})
}
