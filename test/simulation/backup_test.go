package simulation

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/admin"
	"github.com/perkv/perkv/internal/backup"
	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/testutil/faultstore"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const (
	streamUploader = 330 + iota
	streamApplier
	streamRestores
)

// Each seed with the remainder 1 has a backup, unless it starts unfinalized. A backup resolves orphaned locks, as a feed does.
const backupSeedPeriod, restoreCount = 3, 2

// backupRun is a continuous backup of the simulated cluster, and a standby on another network.
type backupRun struct {
	*simulation
	source        *admin.Session
	store         *faultstore.Store
	standby       *testcluster.Cluster
	hasFaults     atomic.Bool
	stopProcesses func()

	failsNextLogWrite atomic.Bool
}

// startBackup runs an uploader and an applier that are killed at random times, on a store that loses requests and responses.
// finishBackup promotes the standby and restores random times, and adds their rows to the history.
func (s *simulation) startBackup() (finishBackup func()) {
	if s.seed%backupSeedPeriod != 1 || s.startsUnfinalized() {
		return func() {}
	}
	run := &backupRun{simulation: s, source: &admin.Session{Connection: s.cluster.Admin, Client: s.clients[0]}, store: faultstore.NewStore()}
	run.standby = run.startTarget()
	run.hasFaults.Store(true)
	ctx, cancel := context.WithCancel(context.Background())
	var processes sync.WaitGroup
	run.stopProcesses = func() { cancel(); processes.Wait() }
	s.t.Cleanup(run.stopProcesses)
	standbySession := &admin.Session{Connection: run.standby.Admin, Client: run.standby.MustNewClient(s.t)}
	processes.Go(func() {
		run.repeatProcess(ctx, streamUploader, func(ctx context.Context, options backup.Options) error {
			_, err := backup.RunContinuousBackup(ctx, run.source, backup.ContinuousOptions{
				Options: options, FullInterval: 8 * time.Second, Retention: time.Hour, HoldTTL: time.Hour,
			})
			return err
		})
	})
	processes.Go(func() {
		run.repeatProcess(ctx, streamApplier, func(ctx context.Context, options backup.Options) error {
			if run.hasFaults.Load() && rand.IntN(3) == 0 {
				store := run.standby.ListStores()[0]
				store.CutPower(0)
				if err := store.Start(); err != nil {
					s.t.Errorf("restart the store of the standby: %v", err)
				}
			}
			_, err := backup.FollowBackup(ctx, standbySession, options)
			return err
		})
	})
	return func() { run.checkCopies(standbySession) }
}

// startTarget returns an empty cluster with one node of each role.
func (r *backupRun) startTarget() *testcluster.Cluster {
	network := simnet.New(r.seed)
	network.SetDefaultLink(r.link)
	target, err := testcluster.Start(testcluster.Config{
		MetaCount: 1, StoreCount: 1, Network: network, Settings: &pb.ClusterSettings{ReplicaCount: 1, RangeSizeBytes: 64 << 10},
	})
	r.requireNoError("start a cluster for a restore", err)
	r.t.Cleanup(target.Close)
	return target
}

// repeatProcess restarts runProcess until ctx ends. During the faults, it also kills it.
func (r *backupRun) repeatProcess(ctx context.Context, stream uint64, runProcess func(context.Context, backup.Options) error) {
	random := r.newRandom(stream)
	for ctx.Err() == nil {
		store, logCursor := r.store.NewView(), &logCursorChecker{t: r.t}
		store.SetInterceptor(func(call faultstore.Call) error {
			call = logCursor.observeCall(call)
			time.Sleep(rand.N(20 * time.Millisecond))
			if call.IsLogWrite() && r.failsNextLogWrite.Swap(false) {
				return faultstore.ErrOutage
			}
			if !r.hasFaults.Load() || rand.IntN(10) > 0 {
				return call.Run()
			} else if rand.IntN(2) == 0 {
				_ = call.Run()
			}
			return faultstore.ErrOutage
		})
		processContext, kill := context.WithCancel(ctx)
		timer := time.AfterFunc(drawDuration(random, 0, 8*time.Second), func() {
			if r.hasFaults.Load() {
				store.StartOutage()
				kill()
			}
		})
		err := runProcess(processContext, backup.Options{Store: store, ReportEvent: logCursor.observeEvent})
		r.cluster.Logger.Info("simulation: a backup process has ended", "stream", stream, "error", err)
		timer.Stop()
		kill()
		_ = retry.Sleep(ctx, drawDuration(random, 0, time.Second))
	}
}

func (r *backupRun) checkCopies(standbySession *admin.Session) {
	r.hasFaults.Store(false)
	r.failsNextLogWrite.Store(true) // The random faults seldom fail an upload whose process lasts until the next one.
	var listing backup.Listing
	r.runCheck("wait for the backup", func(ctx context.Context) error {
		endTS, err := r.source.Meta.GetTimestamp(ctx)
		return errors.Join(err, retry.WaitUntil(ctx, func() (err error) {
			listing, err = backup.ListBackup(ctx, backup.Options{Store: r.store})
			if count := len(listing.Windows); err == nil && (count == 0 || listing.Windows[count-1].LastTS < endTS) {
				err = fmt.Errorf("windows=%v: expected them to reach %d", listing.Windows, endTS)
			}
			return err
		}))
	})
	r.runCheck("promote the standby", func(ctx context.Context) error {
		var promotion backup.Promotion
		err := retry.WaitUntil(ctx, func() (err error) {
			promotion, err = backup.PromoteStandby(ctx, standbySession, backup.PromotionOptions{WaitsForApplier: true})
			return err
		})
		if err != nil {
			return err
		}
		return r.drivers[0].ReadCopy(ctx, standbySession.Client, client.Timestamp(promotion.Timestamp))
	})
	r.stopProcesses()
	r.standby.Close()
	r.runCheck("unregister the backup", func(ctx context.Context) error { return backup.UnregisterBackup(ctx, r.source, r.store.GetLocation()) })
	random := r.newRandom(streamRestores)
	for range restoreCount {
		window, target := drawElement(random, listing.Windows...), r.startTarget()
		ts := window.FirstTS + random.Uint64N(window.LastTS-window.FirstTS+1)
		session := &admin.Session{Connection: target.Admin, Client: target.MustNewClient(r.t)}
		r.runCheck(fmt.Sprint("restore timestamp ", ts), func(ctx context.Context) error {
			if _, err := backup.RestoreBackup(ctx, session, backup.RestoreOptions{Options: backup.Options{Store: r.store}, TargetTS: ts}); err != nil {
				return err
			}
			return r.drivers[0].ReadCopy(ctx, session.Client, client.Timestamp(ts))
		})
		target.Close()
	}
}
