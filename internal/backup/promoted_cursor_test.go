package backup_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/testutil/knownbug"
	"github.com/perkv/perkv/internal/testutil/testcluster"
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
	knownbug.ExpectFailure(t, "a cursor without a cluster id does not show which cluster has issued it", func() (violation error) {
		runFixture(t, testcluster.Config{}, func(f *fixture) { violation = f.resumeOldCursor(false) })
		return violation
	})
}
