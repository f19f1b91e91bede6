package backup_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/backup"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/objectstore"
	"github.com/perkv/perkv/internal/testutil/faultstore"
	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
	"github.com/perkv/perkv/internal/transport"
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "first seed of TestSeededDisasters")
	seedCount = flag.Uint64("seed-count", 8, "number of consecutive seeds of TestSeededDisasters")
)

const uploaderFaultCount, restoreCount = 8, 4

// disasterRun is one seed of TestSeededDisasters.
type disasterRun struct {
	*fixture
	random      *rand.Rand // Only the test's goroutine uses it.
	mount       *mountPoint
	hasFaults   atomic.Bool
	commitCount int
	uploader    seededUploader

	reportedTimes []kv.Timestamp // The status or an exit code has called each restorable.
	// A restore to a time in [lostTS, recoveredTS) may show the commit that the recovery has given up, or the state before it.
	lostTS, recoveredTS kv.Timestamp
}

type seededUploader struct {
	*process
	isKilled *atomic.Bool
}

// TestSeededDisasters kills, stops and overlaps uploaders beside a store that fails, lists wrongly and is unmounted. Each odd seed
// also loses a commit in a recovery. It then interrupts, repeats and overlaps restores. Every success must be exactly the source's
// snapshot at the reported time, and every failure must name its cause. The seed selects the steps, but not the order of goroutines.
func TestSeededDisasters(t *testing.T) {
	testtier.RequireIntegration(t)
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			runFixture(t, testcluster.Config{StoreCount: 1 + 2*int(seed%2)}, func(f *fixture) {
				r := &disasterRun{fixture: f, random: rand.New(rand.NewPCG(seed, 0)), mount: newMountPoint(f.store.NewView())}
				f.options.FullInterval, f.options.Concurrency = 4*time.Second, 1
				requireSuccess(f.t, f.source.SplitRange(f.t.Context(), []byte("m")))
				r.commitTransfer()
				r.startSeededUploader(nil)
				f.waitForBackup(f.fetchTimestamp())
				r.hasFaults.Store(true)
				for range uploaderFaultCount {
					r.injectUploaderFault()
				}
				r.hasFaults.Store(false)
				r.finishBackup()
				if windows := f.listBackup().Windows; len(windows) != 1 {
					f.t.Fatalf("windows=%v: expected one, because the hold has kept every change", windows)
				}
				if seed%2 == 1 {
					r.loseCommit(seed%4 == 1)
				}
				for _, ts := range r.reportedTimes {
					requireSuccess(f.t, f.verifyAt(ts))
				}
				r.hasFaults.Store(true)
				for range restoreCount {
					r.runRestores()
				}
			})
		})
	}
}

// commitTransfer writes both ranges, and inserts a key.
func (r *disasterRun) commitTransfer() kv.Timestamp {
	r.commitCount++
	return r.commitRows(fmt.Sprint("a=", r.commitCount), fmt.Sprint("z=", r.commitCount), fmt.Sprintf("m%04d=", r.commitCount))
}

func (r *disasterRun) runTransfers() {
	for range 1 + r.random.IntN(4) {
		r.commitTransfer()
		time.Sleep(time.Duration(r.random.IntN(1000)) * time.Millisecond)
	}
	for _, record := range r.source.getStatus().Backups {
		if record.RestorableTS != 0 {
			r.reportedTimes = append(r.reportedTimes, record.RestorableTS)
		}
	}
}

// wrapStore returns a view of store that loses requests and responses, and omits names from listings. checkCall may fail a call first.
func (r *disasterRun) wrapStore(store objectstore.Store, checkCall func(faultstore.Call) error) objectstore.Store {
	view := &faultstore.Store{Store: omittingStore{store, func(string) bool { return r.hasFaults.Load() && rand.IntN(50) == 0 }}}
	view.SetInterceptor(func(call faultstore.Call) error {
		if err := checkCall(call); err != nil {
			return err
		}
		if !r.hasFaults.Load() || rand.IntN(20) > 0 {
			return call.Run()
		} else if rand.IntN(2) == 0 {
			_ = call.Run()
		}
		return faultstore.ErrOutage
	})
	return view
}

// startSeededUploader starts an uploader whose calls fail if isBlocked, which may be nil, accepts them.
func (r *disasterRun) startSeededUploader(isBlocked func(faultstore.Call) bool) {
	isKilled := &atomic.Bool{}
	r.uploader = seededUploader{r.startUploaderOn(r.wrapStore(r.mount, func(call faultstore.Call) error {
		if isKilled.Load() || isBlocked != nil && isBlocked(call) {
			return faultstore.ErrOutage
		}
		return nil
	})), isKilled}
}

func (u seededUploader) killProcess() {
	u.isKilled.Store(true)
	_ = u.stopProcess()
}

func (r *disasterRun) injectUploaderFault() {
	r.runTransfers()
	switch kind := r.random.IntN(5); kind {
	case 0:
		r.uploader.killProcess()
		r.runTransfers()
		r.startSeededUploader(nil)
	case 1:
		lastTS := r.commitTransfer()
		if r.uploader.stopProcess() == nil {
			r.reportedTimes = append(r.reportedTimes, lastTS)
		}
		r.startSeededUploader(nil)
	case 2:
		replaced := r.uploader
		r.startSeededUploader(nil)
		r.runTransfers()
		replaced.killProcess()
	default: // The volume is absent while the uploader runs, or while it starts.
		volume, restartsUploader := r.mount.mounted.Swap(faultstore.NewStore()), kind == 4
		if restartsUploader {
			r.uploader.killProcess()
			r.startSeededUploader(nil)
		}
		r.runTransfers()
		r.mount.mounted.Store(volume)
		if restartsUploader {
			r.uploader.killProcess()
			r.startSeededUploader(nil)
		}
	}
}

// finishBackup stores a last commit with a new uploader, and stops it.
func (r *disasterRun) finishBackup() {
	r.uploader.killProcess()
	r.startSeededUploader(nil)
	r.waitForBackup(r.commitTransfer())
	lastTS := r.commitTransfer()
	requireSuccess(r.t, r.uploader.stopProcess())
	r.reportedTimes = append(r.reportedTimes, lastTS)
}

// loseCommit recovers the source from a store that lacks its last commit, while a base that has the commit is unfinished or ahead of the log.
func (r *disasterRun) loseCommit(isBaseUnfinished bool) {
	s := &scenario.Scenario{Cluster: r.source.Cluster, T: r.t, Context: r.t.Context()}
	survivor, lost := s.ListStores()[0], s.ListStores()[1:]
	var isolatesSurvivor, blocksBase atomic.Bool
	s.Network.SetFilter(func(from, to string, frame simnet.FrameInfo) simnet.Action {
		isBalancing := frame.Method == transport.MethodTransferLeader && strings.HasPrefix(from, string(testcluster.RoleMeta))
		return simnet.Action{Drop: isBalancing || isolatesSurvivor.Load() && frame.Method == transport.FirstRaftMethod && to == survivor.Name}
	})
	time.Sleep(30 * time.Second) // The next base is due, and the bound of the recovery passes the cursor.
	for _, key := range []string{"a", "z"} {
		s.Require(s.TransferLeader(s.Context, []byte(key), s.FindNodeID(lost[0])))
	}
	r.commitTransfer()
	time.Sleep(time.Second)
	isolatesSurvivor.Store(true)
	r.lostTS = r.commitTransfer()
	blocksBase.Store(isBaseUnfinished)
	r.startSeededUploader(func(call faultstore.Call) bool {
		return !isBaseUnfinished && call.IsLogWrite() || blocksBase.Load() && call.IsWrite && strings.HasSuffix(call.Name, ".data")
	})
	time.Sleep(3 * time.Second)
	if !isBaseUnfinished {
		r.uploader.killProcess()
	}
	lostIDs := []kv.NodeID{s.FindNodeID(lost[0]), s.FindNodeID(lost[1])}
	for _, store := range lost {
		store.WipeDisk()
	}
	s.Network.SetFilter(nil)
	s.RecoverRanges(lostIDs...)
	r.recoveredTS = r.fetchTimestamp()
	r.versions = append(r.versions, version{r.recoveredTS, r.getRowsAt(r.lostTS - 1)})
	r.requireSourceRows(r.source, r.recoveredTS)
	blocksBase.Store(false)
	r.runTransfers()
	r.options.FullInterval = time.Hour
	r.finishBackup()
	listing := r.listBackup()
	times := []kv.Timestamp{listing.Windows[len(listing.Windows)-1].LastTS}
	for _, base := range listing.Bases {
		if base.Timestamp >= r.lostTS {
			times = append(times, base.Timestamp)
		}
	}
	for _, ts := range times {
		target := startSite(r.t, testcluster.Config{})
		_, err := r.restoreInto(r.t.Context(), target, ts, backup.Options{})
		requireSuccess(r.t, err)
		r.requireSnapshot(target, ts)
		target.Close()
	}
}

func (r *disasterRun) requireSnapshot(target *site, ts kv.Timestamp) {
	r.t.Helper()
	if ts >= r.lostTS && ts < r.recoveredTS && maps.Equal(target.readRows(), r.getRowsAt(r.lostTS-1)) {
		return
	}
	r.requireSourceRows(target, ts)
}

// restoreAttempt is one run of a restore. At the end of phase it waits for overlapping, or else schedules its interruption.
type restoreAttempt struct {
	targetTS      kv.Timestamp
	changesTarget bool
	phase         string
	delay         time.Duration // From the end of phase to the interruption. 0 selects the next read of the log.
	overlapping   *restoreAttempt
}

func (r *disasterRun) drawTime() kv.Timestamp {
	if r.random.IntN(3) == 0 {
		return 0
	}
	return r.reportedTimes[r.random.IntN(len(r.reportedTimes))]
}

func (r *disasterRun) drawAttempt(targetTS kv.Timestamp) *restoreAttempt {
	phases := []string{backup.PhaseVerify, backup.PhaseVerifyLog, backup.PhaseRestore, backup.PhaseCompare, backup.PhaseReplay}
	return &restoreAttempt{
		targetTS: targetTS, changesTarget: r.random.IntN(4) == 0, phase: phases[r.random.IntN(len(phases))],
		delay: time.Duration(r.random.IntN(2)*r.random.IntN(30)) * time.Millisecond,
	}
}

// runRestores runs attempts against one cluster until it has a whole snapshot. A continuous backup of that cluster runs throughout.
func (r *disasterRun) runRestores() {
	target := startSite(r.t, testcluster.Config{})
	defer target.Close()
	observer := &fixture{t: r.t, source: target, store: faultstore.NewStore(), options: r.options}
	observing := observer.startBackup()
	for isFirst := true; len(target.readMarker()) > 0 || target.getStatus().Restore == nil; isFirst = false {
		attempt := r.drawAttempt(r.drawTime())
		if _, marker, isMarked := strings.Cut(target.readMarker(), " target_ts="); isMarked && r.random.IntN(2) == 0 {
			_, _ = fmt.Sscan(marker, &attempt.targetTS) // The operator follows the advice of a message.
		} else if isFirst || r.random.IntN(2) == 0 {
			attempt.overlapping = r.drawAttempt(r.drawTime())
			if isFirst && r.random.IntN(3) > 0 { // The other run claims the cluster after this one has planned.
				attempt.phase, attempt.overlapping.phase = backup.PhaseVerify, backup.PhaseCompare
			}
		}
		r.runAttempt(target, attempt)
		target.requireNoPartialRows(time.Duration(r.random.IntN(1500)) * time.Millisecond)
	}
	restoredTS := target.getStatus().Restore.AppliedTS
	r.requireSnapshot(target, restoredTS)

	// The backup of the target must have its empty state and its final one, and no other.
	observer.waitForBackup(observer.fetchTimestamp())
	requireSuccess(r.t, observing.stopProcess())
	windows := observer.listBackup().Windows
	for _, window := range windows {
		copied := startSite(r.t, testcluster.Config{})
		_, err := observer.restoreInto(r.t.Context(), copied, window.FirstTS+r.random.Uint64N(window.LastTS-window.FirstTS+1), backup.Options{})
		if err != nil {
			requireError(r.t, err, "held an unfinished restore")
		} else if len(copied.readRows()) > 0 {
			r.requireSnapshot(copied, restoredTS)
		}
		copied.Close()
	}
}

// requireNoPartialRows returns after duration. Meanwhile, a restore that has not loaded all of its rows must show none.
func (s *site) requireNoPartialRows(duration time.Duration) {
	ctx, cancel := context.WithTimeout(s.t.Context(), duration)
	defer cancel()
	if marker := s.readMarker(); marker != "" && !strings.Contains(marker, "stage=finishing") {
		snapshot := openSnapshot(s.t, s.session.Client)
		defer snapshot.Close()
		for row, err := range snapshot.ScanRange(ctx, []byte("a"), nil, client.ScanOptions{Limit: 1}) {
			if err == nil {
				s.t.Errorf("the unfinished restore with marker=%q shows key=%q: expected no row", marker, row.Key)
			}
		}
	}
	<-ctx.Done()
}

func (s *site) readMarker() string {
	snapshot := openSnapshot(s.t, s.session.Client)
	defer snapshot.Close()
	value, _, err := snapshot.GetValue(s.t.Context(), []byte(backup.MarkerKey))
	requireSuccess(s.t, err)
	return string(value)
}

// runAttempt checks the result of one run.
func (r *disasterRun) runAttempt(target *site, attempt *restoreAttempt) {
	ctx, cancel := context.WithCancel(r.t.Context())
	defer cancel()
	var hasEndedPhase, cancelsAtLogRead atomic.Bool
	var timers sync.WaitGroup
	defer timers.Wait()
	store := r.wrapStore(r.store, func(call faultstore.Call) error {
		if cancelsAtLogRead.Load() && strings.HasSuffix(call.Name, ".log") {
			cancel()
		}
		return ctx.Err()
	})
	options := backup.Options{Store: store, ChangesTarget: attempt.changesTarget, Concurrency: 1, ReportProgress: func(progress backup.Progress) {
		switch {
		case progress.Phase != attempt.phase || progress.Fraction < 1 || hasEndedPhase.Swap(true):
		case attempt.overlapping != nil:
			r.runAttempt(target, attempt.overlapping)
		case attempt.delay == 0:
			cancelsAtLogRead.Store(true)
		default:
			timers.Go(func() {
				time.Sleep(attempt.delay)
				cancel()
			})
		}
	}}
	summary, err := r.restoreInto(ctx, target, attempt.targetTS, options)
	newestTS := r.reportedTimes[len(r.reportedTimes)-1]
	switch {
	case err == nil && (attempt.targetTS == 0 && summary.Timestamp < newestTS || attempt.targetTS != 0 && summary.Timestamp != attempt.targetTS):
		r.t.Errorf("the restore of %d has reported %d, and the backup reaches %d", attempt.targetTS, summary.Timestamp, newestTS)
	case err == nil && target.getStatus().Restore.AppliedTS != summary.Timestamp:
		r.t.Errorf("the restore has reported %d, and its cluster %d", summary.Timestamp, target.getStatus().Restore.AppliedTS)
	case err == nil, errors.Is(err, context.Canceled), errors.Is(err, backup.ErrNotEmpty), errors.Is(err, backup.ErrDamaged),
		errors.Is(err, backup.ErrNotCovered), backup.IsTakeover(err), strings.Contains(err.Error(), "another restore has started"):
	default:
		r.t.Errorf("the restore of %d has an error without a known cause: %v", attempt.targetTS, err)
	}
}
