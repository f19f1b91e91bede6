package backup_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/backup"
	"github.com/perkv/perkv/internal/testutil/knownbug"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
)

// startSiblings returns two clusters that have continued from one backup.
func (f *fixture) startSiblings(isPromotion bool) (siblings [2]*site) {
	running := f.startBackup()
	if isPromotion {
		for index := range siblings {
			siblings[index], _ = f.startStandby(testcluster.Config{})
		}
		for _, standby := range siblings {
			standby.promoteStandby()
		}
		return siblings
	}
	requireSuccess(f.t, running.stopProcess())
	for index := range siblings {
		siblings[index] = startSite(f.t, testcluster.Config{})
		_, err := f.restoreInto(f.t.Context(), siblings[index], 0, backup.Options{})
		requireSuccess(f.t, err)
	}
	return siblings
}

// resumeSiblingCursor returns an error if a cluster accepts a cursor of its sibling without a cluster id. With the id, it must not.
func (f *fixture) resumeSiblingCursor(isPromotion bool) error {
	siblings := f.startSiblings(isPromotion)
	time.Sleep(time.Second)
	result, err := siblings[0].session.Client.ExecuteBatch(f.t.Context(), client.SetValue([]byte("a"), nil))
	requireSuccess(f.t, err)
	time.Sleep(time.Second)
	resumeFeed := func(clusterID string) error {
		options := client.WatchOptions{After: result.CommitTS, Until: result.CommitTS, ClusterID: clusterID}
		for _, err := range siblings[1].session.Client.WatchChanges(f.t.Context(), nil, nil, options) {
			return err
		}
		return nil
	}
	requireErrorIs(f.t, resumeFeed(siblings[0].session.Client.GetClusterID()), client.ErrSnapshotTooOld)
	if err := resumeFeed(""); !errors.Is(err, client.ErrSnapshotTooOld) {
		requireSuccess(f.t, err)
		return fmt.Errorf("cursor=%d of the other cluster is accepted: expected ErrSnapshotTooOld", result.CommitTS)
	}
	return nil
}

func TestSuccessorsOfOneBackupRejectEachOthersCursorsWithoutAClusterID(t *testing.T) {
	for name, isPromotion := range map[string]bool{"promoted standbys": true, "restored copies": false} {
		t.Run(name, func(t *testing.T) {
			testtier.RequireIntegration(t)
			knownbug.ExpectFailure(t, "two successors of one backup share a band of timestamps", func() (violation error) {
				runFixture(t, testcluster.Config{}, func(f *fixture) { violation = f.resumeSiblingCursor(isPromotion) })
				return violation
			})
		})
	}
}
