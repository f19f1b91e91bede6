package client_test

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/coordinator"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testtier"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// crashCommit sets each of keys to value in a transaction whose coordinator stops at point. The first key is the primary.
func (f *fixture) crashCommit(point coordinator.CrashPoint, value string, keys ...string) {
	f.Helper()
	_, err := f.beginWrites(f.observer, value, keys...).Commit(coordinator.WithCrashPoint(f.ctx, point))
	f.requireError(err, client.ErrCommitUnknown)
}

// lockKeysForAMinute prewrites keys, which share a range, for a transaction that stays undecided.
func (f *fixture) lockKeysForAMinute(primaryKey string, keys ...string) {
	f.Helper()
	request := &pb.PrewriteRequest{StartTs: uint64(f.fetchTimestamp()), PrimaryKey: []byte(primaryKey), LockTtlMs: 60_000}
	for _, key := range keys {
		request.Mutations = append(request.Mutations, &pb.Mutation{Key: []byte(key), Kind: pb.MutationKind_MUTATION_KIND_PUT})
	}
	f.requireSuccess(f.cluster.Admin.Router.CallKey(f.ctx, []byte(keys[0]), transport.MethodPrewrite, request, &pb.PrewriteResponse{}))
}

// requireResolvedBelow lets the feed run for duration, and then requires that it has not reached ts.
func (w *watcher) requireResolvedBelow(ts client.Timestamp, duration time.Duration) {
	w.f.Helper()
	time.Sleep(duration)
	if changes, resolvedTS, err := w.getProgress(); err != nil || resolvedTS >= ts {
		w.f.Fatalf("the feed is at resolved_ts=%d with %d changes and err=%v: expected it to wait below %d", resolvedTS, len(changes), err, ts)
	}
}

func formatKeys(prefix string, count int) []string {
	keys := make([]string, count)
	for index := range keys {
		keys[index] = fmt.Sprintf("%s%06d", prefix, index)
	}
	return keys
}

func TestWatchWaitsForTheSecondaryOfACommittedPrimary(t *testing.T) {
	runWithDefaults(t, func(f *fixture) {
		afterTS := f.fetchTimestamp()
		f.crashCommit(coordinator.CrashAfterPrimaryCommit, "1", "a", "z")
		laterTS := f.fetchTimestamp()
		// A look-up reports the commit, but the secondary's commit record cannot be replicated.
		for _, n := range f.cluster.ListStores() {
			n.HangSyncs()
		}
		w := f.startWatcher("p", "", client.WatchOptions{After: afterTS})
		w.requireResolvedBelow(laterTS, 500*time.Millisecond)
		for _, n := range f.cluster.ListStores() {
			n.ResumeSyncs()
		}
		f.requireChanges(w.waitUntilResolved(laterTS), "z=1")
	})
}

func TestWatchResolvesNothingOnALeaderThatIsCutOff(t *testing.T) {
	runWithDefaults(t, func(f *fixture) {
		w := f.startWatcher("", "h", client.WatchOptions{After: f.fetchTimestamp()})
		w.waitUntilResolved(f.fetchTimestamp())
		leader, otherNames := f.findLeader("a"), []string{"observer"}
		for _, n := range f.cluster.ListStores() {
			if n != leader {
				otherNames = append(otherNames, n.Name)
			}
		}
		// The consumer and the oracle still reach the old leader.
		f.cluster.Network.PartitionHosts([]string{leader.Name}, otherNames)
		w.requireResolvedBelow(f.fetchTimestamp(), 300*time.Millisecond)
		f.requireChanges(w.waitUntilResolved(f.commitWrites("1", "a")), "a=1")
	})
}

func TestWatchWaitsForACommitTimestampInFlight(t *testing.T) {
	for name, write := range map[string]func(f *fixture) error{
		"transaction": func(f *fixture) error {
			_, err := f.beginWrites(f.observer, "1", "a").Commit(f.ctx)
			return err
		},
		"batch": func(f *fixture) error {
			_, err := f.observer.ExecuteBatch(f.ctx, client.SetValue([]byte("a"), []byte("1")))
			return err
		},
		"batch with a secondary": func(f *fixture) error {
			_, err := f.observer.ExecuteBatch(f.ctx, client.SetValue([]byte("a"), []byte("1")), client.RequireKey([]byte("z")))
			return err
		},
		"memory lock": func(f *fixture) error {
			request := &pb.PrewriteRequest{
				StartTs: uint64(f.fetchTimestamp()), PrimaryKey: []byte("a"), LockTtlMs: 60_000, IsLeaderTimed: true,
				Mutations: []*pb.Mutation{{Key: []byte("a"), Value: []byte("1")}},
			}
			return f.cluster.Admin.Router.CallKey(f.ctx, []byte("a"), transport.MethodCommitOnePhase, request, &pb.PrewriteResponse{})
		},
		"load": func(f *fixture) error {
			return f.observer.LoadRows(f.ctx, []client.KeyValue{{Key: []byte("a"), Value: []byte("1")}}, client.LoadOptions{})
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithDefaults(t, func(f *fixture) {
				f.commitWrites("1", "z")
				w := f.startWatcher("", "h", client.WatchOptions{After: f.fetchTimestamp()})
				w.waitUntilResolved(f.fetchTimestamp())
				f.delayOracleReplies()
				f.requireSuccess(write(f))
				f.requireChanges(w.waitUntilResolved(f.fetchTimestamp()), "a=1")
			})
		})
	}
}

// delayOracleReplies holds each reply of the oracle to a store for longer than a poll of the feed takes.
func (f *fixture) delayOracleReplies() {
	f.cluster.Network.SetFilter(func(_, to string, frame simnet.FrameInfo) simnet.Action {
		if frame.Method == transport.MethodGetTimestamps && frame.IsReply() && strings.HasPrefix(to, "store") {
			return simnet.Action{Delay: 300 * time.Millisecond}
		}
		return simnet.Action{}
	})
}

func TestWatchCatchUpSurvivesASplitAndANewLeaderBetweenItsPages(t *testing.T) {
	runWithDefaults(t, func(f *fixture) {
		afterTS, keys, value := f.fetchTimestamp(), formatKeys("b", 8), strings.Repeat("v", 200<<10)
		f.commitWrites(value, keys...)
		f.crashCommit(coordinator.CrashAfterPrewrite, "rolled back", "z", "c")
		var requestCount atomic.Int64
		f.filterFrames(transport.MethodReadChanges, func(frame simnet.FrameInfo) simnet.Action {
			return simnet.Action{Hold: !frame.IsReply() && requestCount.Add(1) == 2}
		})
		w := f.startWatcher("", "h", client.WatchOptions{After: afterTS})
		for requestCount.Load() < 2 {
			time.Sleep(time.Millisecond)
		}

		f.commitWrites("1", "c")
		f.requireSuccess(f.cluster.SplitRange(f.ctx, []byte(keys[6])))
		f.requireSuccess(f.findLeader(keys[0]).Stop())
		w.requireResolvedBelow(afterTS+1, 0)
		f.cluster.Network.ReleaseHeldFrames()
		f.requireChanges(w.waitUntilResolved(f.fetchTimestamp()), strings.Join(keys, "="+value+" ")+"="+value+" c=1")
	})
}

func TestWatchFollowsASplitThatItsRoutesLack(t *testing.T) {
	runWithDefaults(t, func(f *fixture) {
		w := f.startWatcher("", "", client.WatchOptions{After: f.fetchTimestamp()})
		w.waitUntilResolved(f.commitWrites("1", "a", "d"))
		f.requireSuccess(f.cluster.SplitRange(f.ctx, []byte("c")))
		f.requireChanges(w.waitUntilResolved(f.commitWrites("2", "a", "d")), "a=1 d=1 a=2 d=2")
	})
}

func TestWatchPassesPagesOfUndecidedLocks(t *testing.T) {
	runWithDefaults(t, func(f *fixture) {
		afterTS, keys := f.fetchTimestamp(), formatKeys("b", 5000)
		f.lockKeysForAMinute(keys[0], keys...)
		// Only the resolution of a lock behind the others reveals this commit.
		f.crashCommit(coordinator.CrashAfterPrimaryCommit, "1", "z", "c")
		startTime := time.Now()
		changes, err := f.readChanges("", "h", client.WatchOptions{After: afterTS})
		f.requireSuccess(err)
		f.requireChanges(changes, "c=1")
		if elapsed := time.Since(startTime); elapsed > time.Second {
			f.Fatalf("the feed took %v: expected no wait for the TTL of the locks", elapsed)
		}
	})
}

func TestWatchIgnoresALockOutsideItsSpan(t *testing.T) {
	runWithDefaults(t, func(f *fixture) {
		afterTS := f.fetchTimestamp()
		f.lockKeysForAMinute("z", "b")
		f.cluster.Network.SetFilter(func(_, _ string, frame simnet.FrameInfo) simnet.Action {
			return simnet.Action{Drop: frame.Method == transport.MethodCheckStatus}
		})
		if f.findLeader("z") == f.findLeader("b") {
			f.Fatal("the ranges share a leader: expected a look-up over the network")
		}
		commitTS := f.commitWrites("1", "c")
		f.requireChanges(f.startWatcher("c", "h", client.WatchOptions{After: afterTS}).waitUntilResolved(commitTS), "c=1")
		f.startWatcher("b", "h", client.WatchOptions{After: afterTS}).requireResolvedBelow(commitTS, 3*time.Second)
	})
}

func TestWatchRestartsWithoutDuplicatesWhileOneSpanLags(t *testing.T) {
	runWithDefaults(t, func(f *fixture) {
		first := f.startWatcher("", "", client.WatchOptions{After: f.fetchTimestamp()})
		first.waitUntilResolved(f.commitWrites("1", "a", "z"))
		laggingName := f.findLeader("z").Name
		f.cluster.Network.SetFilter(func(from, _ string, frame simnet.FrameInfo) simnet.Action {
			return simnet.Action{Drop: frame.Method == transport.MethodReadChanges && from == laggingName}
		})
		secondTS := f.commitWrites("2", "a", "z")
		f.commitWrites("3", "a")
		first.requireResolvedBelow(secondTS, time.Second)
		first.stopFeed()
		f.cluster.Network.SetFilter(nil)
		changes, err := f.readChanges("", "", client.WatchOptions{After: first.resolvedTS})
		f.requireSuccess(err)
		f.requireChanges(slices.Concat(first.changes, changes), "a=1 z=1 a=2 z=2 a=3")
	})
}

func TestWatchDeliversALargeOrphanedTransactionWhole(t *testing.T) {
	testtier.RequireIntegration(t)
	runWithDefaults(t, func(f *fixture) {
		afterTS, keys := f.fetchTimestamp(), slices.Concat([]string{"a"}, formatKeys("i", 15_000), formatKeys("q", 15_000))
		f.crashCommit(coordinator.CrashAfterPrimaryCommit, "1", keys...)
		for batch, err := range f.client.WatchChanges(f.ctx, nil, nil, client.WatchOptions{After: afterTS}) {
			f.requireSuccess(err)
			f.requireChanges(batch.Changes, strings.Join(keys, "=1 ")+"=1")
			break
		}
	})
}

// The client of a one-phase commit locks the secondaries first. Their TTL is a minute, and the primary never appears.
func TestWatchPassesALockWhosePrimaryIsAbsent(t *testing.T) {
	runWithDefaults(t, func(f *fixture) {
		w := f.startWatcher("", "", client.WatchOptions{After: f.fetchTimestamp()})
		f.requireSuccess(f.cluster.Admin.Router.CallKey(f.ctx, []byte("z"), transport.MethodPrewrite, &pb.PrewriteRequest{
			StartTs: uint64(f.fetchTimestamp()), PrimaryKey: []byte("a"), LockTtlMs: 60_000, IsLeaderTimed: true,
			Mutations: []*pb.Mutation{{Key: []byte("z"), Value: []byte("orphaned")}},
		}, &pb.PrewriteResponse{}))
		startTime := time.Now()
		f.requireChanges(w.waitUntilResolved(f.commitWrites("1", "y")), "y=1")
		if lag := time.Since(startTime); lag > time.Second {
			f.Fatalf("the feed has lagged by %v: expected at most 1s", lag)
		}
	})
}
