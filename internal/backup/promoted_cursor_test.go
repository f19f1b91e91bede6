package backup_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/backup"
	"github.com/perkv/perkv/internal/testutil/faultstore"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
)

// resumeOldCursor promotes a standby beside a feed of its source, and commits there. It returns an error if the promoted cluster then
// accepts the last cursor of that feed without a cluster id.
func (f *fixture) resumeOldCursor(fencesSource bool) error {
	application := f.source.openSession("application").Client
	f.startFencedBackup()
	standby, _ := f.startStandby(testcluster.Config{})
	var cursor client.Timestamp
	consumer := startProcess(f.t, func(ctx context.Context) error {
		for batch, err := range application.WatchChanges(ctx, nil, nil, client.WatchOptions{}) {
			if err != nil {
				return err
			}
			cursor = batch.ResolvedTS
		}
		return nil
	})
	time.Sleep(time.Second)
	if fencesSource {
		_, err := f.promoteWithFence(standby, true)
		requireSuccess(f.t, err)
	} else {
		standby.promoteStandby()
	}
	result, err := standby.session.Client.ExecuteBatch(f.t.Context(), client.SetValue([]byte("a"), nil))
	requireSuccess(f.t, err)
	time.Sleep(5 * time.Second)
	_ = consumer.stopProcess()
	for _, err := range standby.session.Client.WatchChanges(f.t.Context(), nil, nil, client.WatchOptions{After: cursor, Until: cursor}) {
		if !errors.Is(err, client.ErrSnapshotTooOld) {
			requireSuccess(f.t, err)
			return fmt.Errorf("cursor=%d is accepted beside commit_ts=%d: expected ErrSnapshotTooOld", cursor, result.CommitTS)
		}
	}
	return nil
}

func TestPromotedClusterRejectsEveryCursorOfItsFencedSource(t *testing.T) {
	runFixture(t, testcluster.Config{}, func(f *fixture) { requireSuccess(f.t, f.resumeOldCursor(true)) })
}

func TestPromotedClusterRejectsEveryCursorOfItsUnfencedSource(t *testing.T) {
	runFixture(t, testcluster.Config{}, func(f *fixture) { requireSuccess(f.t, f.resumeOldCursor(false)) })
}

// requireOwnCursors checks that successor rejects the later timestamps of source as cursors, and accepts its own and a converted time.
func requireOwnCursors(source, successor *site) {
	t := source.t
	t.Helper()
	listCursors := func(s *site) []client.Timestamp {
		result, err := s.session.Client.ExecuteBatch(t.Context(), client.SetValue([]byte("a"), nil))
		requireSuccess(t, err)
		time.Sleep(time.Second)
		snapshot := openSnapshot(t, s.session.Client)
		defer snapshot.Close()
		return []client.Timestamp{result.CommitTS, result.CommitTS - 1, snapshot.GetTimestamp()}
	}
	resumeFeed := func(cursor client.Timestamp) error {
		for _, err := range successor.session.Client.WatchChanges(t.Context(), nil, nil, client.WatchOptions{After: cursor, Until: cursor}) {
			return err
		}
		return nil
	}
	time.Sleep(time.Second)
	foreignCursors, convertedTS := listCursors(source), client.NewTimestamp(time.Now())
	for _, cursor := range append(listCursors(successor), convertedTS, convertedTS-1) {
		requireSuccess(t, resumeFeed(cursor))
	}
	for _, cursor := range foreignCursors {
		requireErrorIs(t, resumeFeed(cursor), client.ErrSnapshotTooOld)
	}
}

func TestEachSuccessorAcceptsOnlyItsOwnCursors(t *testing.T) {
	testtier.RequireIntegration(t)
	runFixture(t, testcluster.Config{}, func(f *fixture) {
		original := f.source
		for _, isPromotion := range []bool{false, false, true, true, false} {
			var successor *site
			if running := f.startBackup(); isPromotion {
				successor, _ = f.startStandby(testcluster.Config{})
				successor.promoteStandby()
				running.killProcess()
			} else {
				requireSuccess(f.t, running.stopProcess())
				successor = startSite(f.t, testcluster.Config{})
				_, err := f.restoreInto(f.t.Context(), successor, 0, backup.Options{})
				requireSuccess(f.t, err)
			}
			requireOwnCursors(f.source, successor)
			f.source, f.store = successor, faultstore.NewStore()
		}
		for _, n := range f.source.ListNodes() {
			n.CutPower(0)
		}
		for _, n := range f.source.ListNodes() {
			requireSuccess(f.t, n.Start())
		}
		requireOwnCursors(original, f.source)
	})
}
