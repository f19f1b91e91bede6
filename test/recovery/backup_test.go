package recovery

import (
	"context"
	"errors"
	"fmt"
	"sync"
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
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

func TestBackupThatHasStoredALostCommitContinuesFromANewBase(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		options := backup.Options{Store: faultstore.NewStore()}
		ctx, stopBackup := context.WithCancel(s.Context)
		var uploader sync.WaitGroup
		defer uploader.Wait()
		defer stopBackup()
		uploader.Go(func() {
			_, _ = backup.RunContinuousBackup(ctx, &admin.Session{Connection: s.Admin, Client: s.Client},
				backup.ContinuousOptions{Options: options, FullInterval: time.Hour, Retention: time.Hour, HoldTTL: time.Hour})
		})
		waitForBackup := func(ts kv.Timestamp) (listing backup.Listing) {
			s.Require(retry.WaitUntil(s.Context, func() (err error) {
				listing, err = backup.ListBackup(s.Context, options)
				if count := len(listing.Windows); err == nil && (count == 0 || listing.Windows[count-1].LastTS < ts) {
					err = fmt.Errorf("windows=%v: expected them to reach %d", listing.Windows, ts)
				}
				return err
			}))
			return listing
		}
		s.SetValues("before", "a")
		survivor, lost := s.ListStores()[0], s.ListStores()[1:]
		moveLeaders(s, lost[0], "a")
		time.Sleep(replicationDelay)
		dropRaftMessages(s, func(_, to string) bool { return to == survivor.Name })
		s.SetValues("lost", "z")
		lostTS := s.GetTimestamp()
		waitForBackup(lostTS)
		lostIDs := destroyDisks(s, lost...)
		s.Network.SetFilter(nil)
		s.RecoverRanges(lostIDs...)
		s.ExpectValues(scenario.Absent, "z")

		listing := waitForBackup(s.GetTimestamp())
		if len(listing.Windows) != 2 || listing.Windows[0].LastTS < lostTS || listing.Bases[len(listing.Bases)-1].RowCount != 1 {
			s.T.Fatalf("listing=%+v: expected a window with the lost commit at %d, a gap, and a base without it", listing, lostTS)
		}
		startNodes(s, lost...)
	})
}

func TestRecoveredRangeOfAStandbyStaysReadOnly(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		request := &pb.SetRestoreStateRequest{Key: []byte("a"), State: &pb.RestoreState{RestoreTs: 1, Phase: pb.RestorePhase_RESTORE_PHASE_STANDBY}}
		s.Require(s.Admin.Router.CallKey(s.Context, request.Key, transport.MethodSetRestoreState, request, &pb.SetRestoreStateResponse{}))
		time.Sleep(replicationDelay)
		lost := s.ListStores()[1:]
		s.RecoverRanges(destroyDisks(s, lost...)...)
		if _, err := s.Client.ExecuteBatch(s.Context, client.SetValue([]byte("a"), nil)); !errors.Is(err, client.ErrPermissionDenied) {
			s.T.Fatalf("a write has the error %v: expected ErrPermissionDenied", err)
		}
		startNodes(s, lost...)
	})
}
