package backup_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/admin"
	"github.com/perkv/perkv/internal/backup"
	"github.com/perkv/perkv/internal/connection"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/node"
	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/testutil/faultstore"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

var errPromoted = errors.New("the applier has noticed a promotion")

// applier follows the backup with its own view of the store.
type applier struct {
	*process
	store *faultstore.Store
}

func (f *fixture) startApplier(session *admin.Session) applier {
	store := f.store.NewView()
	return applier{startProcess(f.t, func(ctx context.Context) error {
		isPromoted, err := backup.FollowBackup(ctx, session, backup.Options{Store: store})
		if isPromoted {
			return errPromoted
		}
		return err
	}), store}
}

// startStandby returns a standby that has applied the commits so far.
func (f *fixture) startStandby(config testcluster.Config) (*site, applier) {
	f.t.Helper()
	standby := startSite(f.t, config)
	started := f.startApplier(standby.session)
	standby.waitForStandby(f.fetchTimestamp())
	return standby, started
}

func (s *site) waitForStandby(ts kv.Timestamp) {
	s.t.Helper()
	s.waitForStatus(fmt.Sprint("the standby has reached ", ts), func(status *admin.Status) bool {
		return status.Restore != nil && status.Restore.State == admin.RestoreStandby && status.Restore.AppliedTS >= ts
	})
}

// openSession returns a session whose every request comes from hostName.
func (s *site) openSession(hostName string) *admin.Session {
	s.t.Helper()
	return s.openSessionWith(s.t.Context(), hostName)
}

func (s *site) openSessionWith(ctx context.Context, hostName string) *admin.Session {
	s.t.Helper()
	opened, err := connection.Open(ctx, s.GetHostNetwork(hostName), nil, s.Endpoints)
	requireSuccess(s.t, err)
	database, err := client.NewClient(connection.WithConnection(s.t.Context(), opened), client.Config{})
	requireSuccess(s.t, err)
	session := &admin.Session{Connection: opened, Client: database}
	s.t.Cleanup(session.Close)
	return session
}

func (s *site) promoteStandby() kv.Timestamp {
	s.t.Helper()
	promotion, err := backup.PromoteStandby(s.t.Context(), s.session, backup.PromotionOptions{WaitsForApplier: true})
	requireSuccess(s.t, err)
	return promotion.Timestamp
}

// listWrites returns a call of each way to write.
func listWrites(ctx context.Context, database *client.Client) map[string]func() error {
	executeBatch := func(operations ...client.Operation) func() error {
		return func() error {
			_, err := database.ExecuteBatch(ctx, operations...)
			return err
		}
	}
	runTransaction := func(write func(*client.Transaction) error) func() error {
		return func() error {
			_, err := database.RunTransaction(ctx, write)
			return err
		}
	}
	var largeBatch []client.Operation
	for index := range 100 {
		largeBatch = append(largeBatch, client.AddInt64WithMinimum(fmt.Appendf(nil, "n%d", index), -1, 0))
	}
	return map[string]func() error{
		"batch":                 executeBatch(client.SetValue([]byte("b"), nil), client.DeleteKey([]byte("z"))),
		"failed condition":      executeBatch(client.RequireKey([]byte("absent")), client.SetValue([]byte("b"), nil)),
		"batch at its home":     executeBatch(largeBatch...),
		"one-phase transaction": runTransaction(func(t *client.Transaction) error { return t.DeleteKey([]byte("a")) }),
		"transaction": runTransaction(func(t *client.Transaction) error {
			return errors.Join(t.LockKey([]byte("a")), t.SetValue([]byte("y"), nil))
		}),
		"load": func() error {
			return database.LoadRows(ctx, []client.KeyValue{{Key: []byte("loaded")}}, client.LoadOptions{})
		},
	}
}

func TestStandbyRefusesEveryWriteUntilItIsPromoted(t *testing.T) {
	runFixture(t, testcluster.Config{}, func(f *fixture) {
		f.commitRows("\x00=first", "a=1", "z=1")
		f.startBackup()
		standby, running := f.startStandby(testcluster.Config{})
		requireSuccess(f.t, standby.SplitRange(f.t.Context(), []byte("m")))
		store := standby.ListStores()[0]
		store.CutPower(0)
		requireSuccess(f.t, store.Start())
		for name, write := range listWrites(f.t.Context(), standby.session.Client) {
			if err := write(); !errors.Is(err, client.ErrPermissionDenied) || !strings.Contains(err.Error(), "read-only standby") {
				f.t.Errorf("%s has the error %v: expected ErrPermissionDenied that names the standby", name, err)
			}
		}
		_, markerErr := standby.session.Client.RunTransaction(f.t.Context(), func(transaction *client.Transaction) error {
			return errors.Join(transaction.DeleteKey([]byte(backup.MarkerKey)), transaction.SetValue([]byte("y"), nil))
		})
		requireErrorIs(f.t, markerErr, client.ErrPermissionDenied)
		lastTS := f.commitRows("a=2", "z")
		standby.waitForStandby(lastTS)
		f.requireSourceRows(standby, lastTS)
		var keys []string
		for row, err := range openSnapshot(f.t, standby.session.Client).ScanRange(f.t.Context(), []byte("\x00\x00"), nil, client.ScanOptions{Limit: 1}) {
			requireSuccess(f.t, err)
			keys = append(keys, string(row.Key))
		}
		if len(keys) != 1 || keys[0] != "a" {
			f.t.Errorf("a scan of one row from before the marker returned %q: expected the first row of the source", keys)
		}
		_, err := backup.CreateBackup(f.t.Context(), standby.session, openSnapshot(f.t, standby.session.Client), backup.Options{Store: faultstore.NewStore()})
		requireError(f.t, err, "or is a standby")
		_, err = f.restoreInto(f.t.Context(), standby, 0, backup.Options{})
		requireError(f.t, err, "it is a standby")

		f.waitForBackup(f.commitRows("c=3"))
		f.requireSourceRows(standby, standby.promoteStandby())
		requireErrorIs(f.t, running.waitForExit(), errPromoted)
		if rows := standby.readRows(); rows["c"] != "3" {
			f.t.Errorf("the promoted cluster has %q: expected the last commit that the backup held", rows)
		}
		for name, write := range listWrites(f.t.Context(), standby.session.Client) {
			if err := write(); err != nil && !errors.Is(err, client.ErrConditionFailed) {
				f.t.Errorf("%s after the promotion: %v", name, err)
			}
		}
	})
}

func TestStandbyShowsWholeTransactionsAcrossSplitsAndFailovers(t *testing.T) {
	testtier.RequireIntegration(t)
	runFixture(t, testcluster.Config{}, func(f *fixture) {
		f.startBackup()
		writer := f.startWriter()
		standby, _ := f.startStandby(testcluster.Config{StoreCount: 3})
		var readCount atomic.Int64
		reader := startProcess(f.t, func(ctx context.Context) error {
			for retry.Sleep(ctx, 3*time.Millisecond) == nil {
				snapshot, err := standby.session.Client.OpenSnapshot(f.t.Context())
				if err != nil {
					return err
				}
				values, err := snapshot.GetValues(f.t.Context(), [][]byte{[]byte("a"), []byte("z")})
				if snapshot.Close(); err != nil || string(values["a"]) != string(values["z"]) {
					return fmt.Errorf("values=%q error=%w: expected two equal values", values, err)
				}
				readCount.Add(1)
			}
			return nil
		})
		// The last range applies each transaction later than the first.
		standby.Network.SetFilter(func(_, _ string, frame simnet.FrameInfo) simnet.Action {
			return simnet.Action{Drop: frame.Method == transport.MethodResolveLocks && readCount.Load()%2 == 0}
		})
		for index, key := range []string{"y", "m0010", "m0030", "b"} {
			requireSuccess(f.t, []*site{standby, f.source}[index%2].SplitRange(f.t.Context(), []byte(key)))
			if index == 2 {
				leader, err := standby.FindRangeLeader(f.t.Context(), []byte("z"))
				requireSuccess(f.t, err)
				leader.CutPower(0)
			}
			standby.waitForStandby(f.fetchTimestamp())
		}
		if requireSuccess(f.t, reader.stopProcess()); readCount.Load() < 100 {
			f.t.Fatalf("read_count=%d: expected at least 100", readCount.Load())
		}
		promotedTS := standby.promoteStandby()
		requireSuccess(f.t, writer.stopProcess())
		f.requireSourceRows(standby, promotedTS)
	})
}

func TestStandbyServesNoReadOfAPartialBase(t *testing.T) {
	runFixture(t, testcluster.Config{}, func(f *fixture) {
		requireSuccess(f.t, f.source.SplitRange(f.t.Context(), []byte("m")))
		lastTS := f.commitRows("a=1", "z=1")
		f.startBackup()
		standby := startSite(f.t, testcluster.Config{})
		partialSnapshots := make(chan *client.Snapshot, 1)
		options := onFirstProgress(backup.Options{Store: f.store}, backup.PhaseRestore, func() {
			snapshot, err := standby.session.Client.OpenSnapshot(f.t.Context())
			if partialSnapshots <- snapshot; err != nil {
				f.t.Error(err)
				return
			}
			ctx, cancel := context.WithTimeout(f.t.Context(), time.Second)
			defer cancel()
			for row, err := range snapshot.ScanRange(ctx, nil, nil, client.ScanOptions{}) {
				if !errors.Is(err, client.ErrUnavailable) {
					f.t.Errorf("a scan during the load returned key=%q error=%v: expected ErrUnavailable", row.Key, err)
				}
			}
		})
		options.Concurrency = 1
		startProcess(f.t, func(ctx context.Context) error {
			_, err := backup.FollowBackup(ctx, standby.session, options)
			return err
		})
		standby.waitForStandby(lastTS)
		_, _, err := (<-partialSnapshots).GetValue(f.t.Context(), []byte("z"))
		requireErrorIs(f.t, err, client.ErrSnapshotTooOld)
		f.requireSourceRows(standby, lastTS)
	})
}

// Each run of the promotion is interrupted a little later than the previous one, while the primary is lost and the applier is stalled.
func TestInterruptedPromotionCompletesAtOneTimestamp(t *testing.T) {
	testtier.RequireIntegration(t)
	runFixture(t, testcluster.Config{}, func(f *fixture) {
		uploading, writer := f.startBackup(), f.startWriter()
		standby, running := f.startStandby(testcluster.Config{})
		requireSuccess(f.t, standby.SplitRange(f.t.Context(), []byte("n")))
		requireSuccess(f.t, standby.session.Client.CreateHold(f.t.Context(), "report", openSnapshot(f.t, standby.session.Client).GetTimestamp(), time.Hour))
		running.store.StartOutage()
		f.waitForBackup(f.fetchTimestamp())
		requireSuccess(f.t, writer.stopProcess())
		uploading.killProcess()
		f.source.Close()

		var fixedTS kv.Timestamp
		var promotion backup.Promotion
		for runCount, err := 0, context.Canceled; err != nil; runCount++ {
			requireErrorIs(f.t, err, context.Canceled)
			ctx, cancel := context.WithCancel(f.t.Context())
			timer := time.AfterFunc(time.Duration(runCount)*time.Millisecond, cancel)
			promotion, err = backup.PromoteStandby(ctx, standby.session, backup.PromotionOptions{})
			timer.Stop()
			cancel()
			if fixedTS == 0 && err != nil && strings.HasPrefix(err.Error(), "the promotion at") {
				_, _ = fmt.Sscanf(err.Error(), "the promotion at %d", &fixedTS)
				running.store.SetInterceptor(nil) // The applier could now go on.
				requireErrorIs(f.t, running.waitForExit(), errPromoted)
				requireErrorIs(f.t, f.startApplier(standby.session).waitForExit(), backup.ErrNotEmpty)
			}
		}
		if repeatedTS := standby.promoteStandby(); promotion.Timestamp != fixedTS || repeatedTS != fixedTS {
			f.t.Fatalf("promoted at %d, and again at %d: expected %d of the first run", promotion.Timestamp, repeatedTS, fixedTS)
		}
		f.requireSourceRows(standby, fixedTS)
		if status := standby.getStatus(); len(status.Holds) > 0 || status.Restore.State != admin.RestoreFinished {
			f.t.Fatalf("holds=%v restore=%+v: expected no hold and a finished restore", status.Holds, status.Restore)
		}
	})
}

func TestPromotionDoesNotWaitForAStalledOrStoppedApplier(t *testing.T) {
	testtier.RequireIntegration(t)
	for name, stall := range map[string]func(applier){
		"stalled": func(running applier) { running.store.StartOutage() },
		"stopped": func(running applier) { _ = running.stopProcess() },
	} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, testcluster.Config{}, func(f *fixture) {
				f.commitRows("a=1")
				f.startBackup()
				standby, running := f.startStandby(testcluster.Config{})
				stall(running)
				lostTS := f.commitRows("a=2")
				f.waitForBackup(lostTS)
				var warnings []string
				startTime := time.Now()
				promotion, err := backup.PromoteStandby(f.t.Context(), standby.session,
					backup.PromotionOptions{Options: backup.Options{ReportEvent: func(line string) { warnings = append(warnings, line) }}, WaitsForApplier: true})
				requireSuccess(f.t, err)
				if elapsed := time.Since(startTime); elapsed > 15*time.Second || promotion.Timestamp >= lostTS ||
					!strings.Contains(strings.Join(warnings, "\n"), "the backup may hold later commits") {
					f.t.Fatalf("promoted at %d after %s with the warnings %q: expected a warning and a time before %d", promotion.Timestamp, elapsed, warnings, lostTS)
				}
				f.requireSourceRows(standby, promotion.Timestamp)
			})
		})
	}
}

// The network delays the transaction of an applier until its successor, or a promotion and a new commit, has passed it.
func TestClusterRefusesTheDelayedWritesOfAReplacedApplier(t *testing.T) {
	testtier.RequireIntegration(t)
	for _, isPromoted := range []bool{false, true} {
		runFixture(t, testcluster.Config{}, func(f *fixture) {
			f.startBackup()
			standby := startSite(f.t, testcluster.Config{})
			replaced := f.startApplier(standby.openSession("replaced"))
			standby.waitForStandby(f.commitRows("a=0"))
			var isDelaying atomic.Bool
			standby.Network.SetFilter(func(from, _ string, frame simnet.FrameInfo) simnet.Action {
				if from != "replaced" || !strings.Contains(string(frame.Payload), "stale value") {
					return simnet.Action{}
				}
				isDelaying.Store(true)
				return simnet.Action{Delay: 20 * time.Second}
			})
			f.commitRows("a=stale value", "z=stale value")
			waitUntil(f.t, "the applier has sent its transaction", isDelaying.Load)
			lastTS, expectedText := f.commitRows("a=new"), "another process has taken over"
			if isPromoted {
				lastTS, expectedText = standby.promoteStandby(), errPromoted.Error()
			} else {
				f.startApplier(standby.session)
				standby.waitForStandby(lastTS)
			}
			standby.Network.SetFilter(nil)
			requireError(f.t, replaced.waitForExit(), expectedText)
			time.Sleep(20 * time.Second)
			f.requireSourceRows(standby, lastTS)
			if restore := standby.getStatus().Restore; restore.AppliedTS < lastTS || (restore.State == admin.RestoreFinished) != isPromoted {
				f.t.Fatalf("restore=%+v: expected the report of the successor, from %d", restore, lastTS)
			}
		})
	}
}

func TestDelayedProtectionDoesNotLockAPromotedCluster(t *testing.T) {
	runFixture(t, testcluster.Config{}, func(f *fixture) {
		f.startBackup()
		standby, _ := f.startStandby(testcluster.Config{})
		status, err := standby.GetStatus(f.t.Context())
		requireSuccess(f.t, err)
		standby.promoteStandby()
		for _, phase := range []pb.RestorePhase{pb.RestorePhase_RESTORE_PHASE_LOADING, pb.RestorePhase_RESTORE_PHASE_STANDBY} {
			request := &pb.SetRestoreStateRequest{Key: []byte("a"), State: &pb.RestoreState{RestoreTs: status.Restore.State.RestoreTs, Phase: phase}}
			requireSuccess(f.t, standby.Admin.Router.CallKey(f.t.Context(), request.Key, transport.MethodSetRestoreState, request, &pb.SetRestoreStateResponse{}))
		}
		requireError(f.t, f.startApplier(standby.session).waitForExit(), "has been promoted") // The cluster has no row.
		_, err = standby.session.Client.ExecuteBatch(f.t.Context(), client.SetValue([]byte("a"), nil))
		requireSuccess(f.t, err)
	})
}

// The old primary has commits that the promoted cluster lacks, so it cannot follow that cluster's backup.
func TestFailbackToTheOldPrimaryIsRefused(t *testing.T) {
	runFixture(t, testcluster.Config{}, func(f *fixture) {
		f.commitRows("a=4")
		uploading := f.startBackup()
		standby, _ := f.startStandby(testcluster.Config{})
		uploading.killProcess()
		lastTS := f.commitRows("a=5")
		promotedTS := standby.promoteStandby()
		_, err := standby.session.Client.OpenSnapshotAt(f.t.Context(), client.Timestamp(promotedTS))
		requireErrorIs(f.t, err, client.ErrSnapshotTooOld)

		promoted := &fixture{t: f.t, source: standby, store: f.store, options: f.options}
		requireError(f.t, promoted.startUploader().waitForExit(), "choose an empty location")
		promoted.store = faultstore.NewStore()
		promoted.startBackup()
		requireErrorIs(f.t, promoted.startApplier(f.source.session).waitForExit(), backup.ErrNotEmpty)
		_, err = backup.PromoteStandby(f.t.Context(), f.source.session, backup.PromotionOptions{WaitsForApplier: true})
		requireError(f.t, err, "not a standby")
		f.requireSourceRows(f.source, lastTS)
		f.commitRows("a=6")
	})
}

func TestStandbyWithASlowClockIssuesLaterTimestampsAndShowsItsLag(t *testing.T) {
	testtier.RequireIntegration(t)
	ahead := testcluster.Config{ConfigureNode: func(n *testcluster.Node, _ *node.Config) { n.SetClockOffset(time.Hour) }}
	runFixture(t, ahead, func(f *fixture) {
		uploading := f.startBackup()
		standby, _ := f.startStandby(testcluster.Config{})
		lastTS := f.commitRows("a=1")
		standby.waitForStandby(lastTS)
		if ts := openSnapshot(f.t, standby.session.Client).GetTimestamp(); kv.Timestamp(ts) <= lastTS {
			f.t.Fatalf("the standby issued %d: expected more than the applied %d", ts, lastTS)
		}
		uploading.killProcess()
		standby.waitForStatus("the status shows the lag", func(status *admin.Status) bool { return hasProblem(status, "this standby lags by 1m") })
		promotedTS := standby.promoteStandby()
		member := standby.ListMetaMembers()[0]
		member.CutPower(0)
		requireSuccess(f.t, member.Start())
		result, err := standby.session.Client.ExecuteBatch(f.t.Context(), client.SetValue([]byte("a"), nil))
		if requireSuccess(f.t, err); kv.Timestamp(result.CommitTS) <= promotedTS {
			f.t.Fatalf("commit_ts=%d: expected more than the promotion's %d", result.CommitTS, promotedTS)
		}
	})
}

func TestStandbyStopsAtAGapAndContinuesOnceItIsFilled(t *testing.T) {
	runFixture(t, testcluster.Config{}, func(f *fixture) {
		f.startBackup()
		standby, running := f.startStandby(testcluster.Config{})
		running.store.StartOutage()
		gapTS := f.commitRows("a=1")
		f.waitForBackup(gapTS)
		lastTS := f.commitRows("b=2")
		f.waitForBackup(lastTS)
		name := f.findLogObject(gapTS)
		content := readObject(f.t, f.store, name)
		requireSuccess(f.t, f.store.DeleteObject(f.t.Context(), name))
		running.store.SetInterceptor(nil)
		standby.waitForStatus("the status names the gap", func(status *admin.Status) bool { return strings.Contains(status.Restore.Failure, "has a gap") })
		f.requireSourceRows(standby, gapTS-1)
		writeObject(f.t, f.store, name, content)
		standby.waitForStandby(lastTS)
		f.requireSourceRows(standby, lastTS)
	})
}

func TestStandbyWaitsForTheFirstBaseButNotForAnAbsentBackup(t *testing.T) {
	runFixture(t, testcluster.Config{}, func(f *fixture) {
		standby := startSite(f.t, testcluster.Config{})
		requireErrorIs(f.t, f.startApplier(standby.session).waitForExit(), backup.ErrDamaged)
		lastTS := f.commitRows("a=1")
		f.startApplier(standby.session)
		time.Sleep(time.Second)
		f.store.SetInterceptor(func(call faultstore.Call) error {
			if call.IsWrite && strings.HasSuffix(call.Name, "manifest.json") {
				time.Sleep(10 * time.Second)
			}
			return call.Run()
		})
		startProcess(f.t, func(ctx context.Context) error {
			f.options.Store = f.store
			_, err := backup.RunContinuousBackup(ctx, f.source.session, f.options)
			return err
		})
		standby.waitForStandby(lastTS)
		f.requireSourceRows(standby, lastTS)
	})
}

func TestPromotionWaitsForAnApplierThatStartsWithIt(t *testing.T) {
	runFixture(t, testcluster.Config{}, func(f *fixture) {
		uploading := f.startBackup()
		standby, running := f.startStandby(testcluster.Config{})
		requireSuccess(f.t, running.stopProcess())
		lastTS := f.commitRows("a=1")
		requireSuccess(f.t, uploading.stopProcess())
		time.Sleep(5 * time.Second) // The status now has the applier as stopped.
		f.startApplier(standby.session)
		standby.promoteStandby()
		f.requireSourceRows(standby, lastTS)
	})
}
