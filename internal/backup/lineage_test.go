package backup_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/admin"
	"github.com/perkv/perkv/internal/backup"
	"github.com/perkv/perkv/internal/connection"
	"github.com/perkv/perkv/internal/metaclient"
	"github.com/perkv/perkv/internal/testutil/faultstore"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
)

// openFencingSession returns a session that can use the cluster after its fence, as those of the command line can.
func (s *site) openFencingSession() *admin.Session {
	s.t.Helper()
	return s.openSessionWith(connection.WithFencedClusterAccess(s.t.Context()), "operator")
}

// startFencedBackup is startBackup with a session that outlasts the fence.
func (f *fixture) startFencedBackup() uploader {
	f.source.session = f.source.openFencingSession()
	return f.startBackup()
}

func (f *fixture) promoteWithFence(standby *site, waitsForApplier bool) (backup.Promotion, error) {
	return backup.PromoteStandby(f.t.Context(), standby.session, backup.PromotionOptions{WaitsForApplier: waitsForApplier, Source: f.source.session})
}

func requireErrorText(t *testing.T, err error, fragment string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), fragment) {
		t.Fatalf("error=%v: expected one with %q", err, fragment)
	}
}

// writeKeyPair writes two new keys in different ranges, with a batch or a transaction.
func writeKeyPair(ctx context.Context, database *client.Client, suffix string, isBatch bool) (err error) {
	ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
	defer cancel()
	firstKey, secondKey := []byte("a"+suffix), []byte("z"+suffix)
	if isBatch {
		_, err = database.ExecuteBatch(ctx, client.InsertValue(firstKey, nil), client.InsertValue(secondKey, nil))
		return err
	}
	_, err = database.RunTransaction(ctx, func(transaction *client.Transaction) error {
		return errors.Join(transaction.SetValue(firstKey, nil), transaction.SetValue(secondKey, nil))
	})
	return err
}

func TestPromotionThatFencesItsSourceUnderLoadLosesNoCommit(t *testing.T) {
	testtier.RequireIntegration(t)
	runFixture(t, testcluster.Config{StoreCount: 3}, func(f *fixture) {
		requireSuccess(f.t, f.source.SplitRange(f.t.Context(), []byte("m")))
		application := f.source.openSession("application").Client
		f.startFencedBackup()
		standby, _ := f.startStandby(testcluster.Config{})
		var frameCount atomic.Int64 // Lost responses cause retries that the fence rejects after their first attempt has committed.
		f.source.Network.SetFilter(func(from, to string, _ simnet.FrameInfo) simnet.Action {
			return simnet.Action{Drop: to == "application" && strings.HasPrefix(from, "store") && frameCount.Add(1)%20 == 0}
		})
		var results sync.Map
		var writers sync.WaitGroup
		for writerIndex := range 16 {
			writers.Go(func() {
				for index, err := 0, error(nil); !errors.Is(err, client.ErrPermissionDenied) && !errors.Is(err, client.ErrUnavailable); index++ {
					suffix := fmt.Sprint(writerIndex, "/", index)
					err = writeKeyPair(f.t.Context(), application, suffix, writerIndex%2 == 0)
					results.Store(suffix, err)
					time.Sleep(20 * time.Millisecond)
				}
			})
		}
		time.Sleep(time.Second)
		promotion, err := f.promoteWithFence(standby, true)
		writers.Wait()
		if err != nil || promotion.Epoch != 1 || !promotion.HasEveryCommit {
			f.t.Fatalf("promotion=%+v error=%v: expected epoch 1 with every commit", promotion, err)
		}
		rows, commitCount := standby.readRows(), 0
		if sourceRows := f.source.readRows(); !maps.Equal(rows, sourceRows) {
			f.t.Errorf("the promoted cluster has %d rows: expected the %d of its source", len(rows), len(sourceRows))
		}
		for suffix, result := range results.Range {
			err, _ := result.(error)
			if _, isPresent := rows[fmt.Sprint("a", suffix)]; isPresent != (err == nil) && !errors.Is(err, client.ErrCommitUnknown) {
				f.t.Errorf("write %s has error=%v and is_present=%t", suffix, err, isPresent)
			} else if err == nil {
				commitCount++
			}
		}
		if commitCount == 0 {
			f.t.Error("no write was acknowledged before the fence")
		}
	})
}

func TestFencedSourceRejectsWritesAndApplicationsForEver(t *testing.T) {
	runFixture(t, testcluster.Config{}, func(f *fixture) {
		f.commitRows("a=1")
		application := f.source.openSession("application").Client
		f.startFencedBackup()
		standby, _ := f.startStandby(testcluster.Config{})
		_, err := f.promoteWithFence(standby, true)
		requireSuccess(f.t, err)
		requireSuccess(f.t, f.source.session.Client.SplitRanges(f.t.Context(), [][]byte{[]byte("m")}))
		for _, n := range f.source.ListNodes() {
			n.CutPower(0)
			requireSuccess(f.t, n.Start())
		}
		for name, write := range listWrites(f.t.Context(), f.source.session.Client) {
			if err := write(); !errors.Is(err, client.ErrPermissionDenied) || !strings.Contains(err.Error(), "has replaced it") {
				f.t.Errorf("%s has the error %v: expected ErrPermissionDenied that names the promotion", name, err)
			}
		}
		if status := f.source.getStatus(); status.SuccessorClusterID != standby.getStatus().ClusterID || !hasProblem(status, "has replaced this cluster") {
			f.t.Errorf("successor_cluster_id=%q problems=%q: expected both to name the standby", status.SuccessorClusterID, status.Problems)
		}
		time.Sleep(metaclient.MaxRefreshDelay)
		ctx, cancel := context.WithTimeout(f.t.Context(), time.Second)
		defer cancel()
		_, err = application.OpenSnapshot(ctx)
		requireErrorText(f.t, err, "`perkv promote` has replaced")
		_, err = f.source.NewClient(f.t.Context(), "restarted")
		requireErrorText(f.t, err, "`perkv promote` has replaced")
	})
}

func TestPromotionWithAFenceGivesUpCommitsOnlyOnRequest(t *testing.T) {
	runFixture(t, testcluster.Config{}, func(f *fixture) {
		running := f.startFencedBackup()
		standby, _ := f.startStandby(testcluster.Config{})
		running.killProcess()
		lostTS := f.commitRows("lost=1")
		_, err := f.promoteWithFence(standby, true)
		requireErrorText(f.t, err, "--no-wait")
		if status := standby.getStatus(); status.Restore.State != admin.RestoreStandby || status.PromotionEpoch != 0 {
			f.t.Fatalf("state=%s promotion_epoch=%d: expected a standby in epoch 0", status.Restore.State, status.PromotionEpoch)
		}
		promotion, err := f.promoteWithFence(standby, false)
		if err != nil || promotion.HasEveryCommit || !promotion.IsSourceFenced || promotion.Timestamp >= lostTS {
			f.t.Fatalf("promotion=%+v error=%v: expected a fenced source whose commit at %d is lost", promotion, err, lostTS)
		}
	})
}

func TestOnlyOneStandbyFencesOnlyItsOwnSource(t *testing.T) {
	runFixture(t, testcluster.Config{}, func(f *fixture) {
		f.startFencedBackup()
		first, _ := f.startStandby(testcluster.Config{})
		second, _ := f.startStandby(testcluster.Config{})
		_, err := backup.PromoteStandby(f.t.Context(), first.session, backup.PromotionOptions{Source: second.session})
		requireErrorText(f.t, err, "expected the standby's source")
		timestamp := first.promoteStandby()
		f.commitRows("late=1")
		if promotion, err := f.promoteWithFence(first, false); err != nil || promotion.Epoch != 1 || promotion.Timestamp != timestamp || promotion.HasEveryCommit {
			f.t.Fatalf("promotion=%+v error=%v: expected a late fence in epoch 1 that reports a commit after %d", promotion, err, timestamp)
		}
		_, err = f.promoteWithFence(second, true)
		requireErrorText(f.t, err, "has already replaced this cluster")
	})
}

func TestSecondPromotionRaisesTheEpochOfTheFirst(t *testing.T) {
	runFixture(t, testcluster.Config{}, func(f *fixture) {
		f.startBackup()
		first, _ := f.startStandby(testcluster.Config{})
		first.promoteStandby()
		next := &fixture{t: f.t, source: first, store: faultstore.NewStore(), options: f.options}
		next.startBackup()
		second, _ := next.startStandby(testcluster.Config{})
		second.promoteStandby()
		second.promoteStandby()
		lineage := second.openSession("application").Meta.GetCluster().Lineage
		expectedIDs := []uint64{f.source.session.Meta.GetCluster().ClusterId, first.session.Meta.GetCluster().ClusterId}
		if lineage.GetPromotionEpoch() != 2 || !slices.Equal(lineage.GetReplacedClusterIds(), expectedIDs) {
			f.t.Errorf("lineage={%v}: expected promotion_epoch=2 and replaced_cluster_ids=%d", lineage, expectedIDs)
		}
	})
}

func TestBackupOfAReplacedClusterExpiresNothingAndSaysWhy(t *testing.T) {
	runFixture(t, testcluster.Config{}, func(f *fixture) {
		f.options.FullInterval, f.options.Retention = 4*time.Second, 8*time.Second
		f.commitRows("a=1")
		f.startBackup()
		standby, running := f.startStandby(testcluster.Config{})
		promotionTS := standby.promoteStandby()
		requireErrorIs(f.t, running.waitForExit(), errPromoted)
		f.commitRows("a=2")
		time.Sleep(3 * f.options.Retention)
		requireSuccess(f.t, f.verifyAt(promotionTS))
		if failure := f.source.getStatus().Backups[0].Failure; !strings.Contains(failure, standby.getStatus().ClusterID+" was promoted") {
			f.t.Errorf("failure=%q: expected it to name the promoted cluster", failure)
		}
		var events []string
		_, err := f.restoreInto(f.t.Context(), startSite(f.t, testcluster.Config{}), 0, backup.Options{
			ReportEvent: func(line string) { events = append(events, line) },
		})
		if requireSuccess(f.t, err); !strings.Contains(strings.Join(events, "\n"), "lacks every later commit") {
			f.t.Errorf("events=%q: expected a warning about the commits after the promotion", events)
		}

		requireSuccess(f.t, f.store.DeleteObject(f.t.Context(), "promotion.json")) // It was a drill.
		waitUntil(f.t, "the promotion's timestamp has expired", func() bool { return errors.Is(f.verifyAt(promotionTS), backup.ErrNotCovered) })
	})
}
