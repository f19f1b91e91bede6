package client_test

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const tokenRetention = 16 * time.Second

// runWithTokenRetention runs test on a cluster that keeps both versions and outcomes for tokenRetention.
func runWithTokenRetention(t *testing.T, test func(*fixture)) {
	retentionMs := uint64(tokenRetention.Milliseconds())
	settings := &pb.ClusterSettings{GcRetentionMs: retentionMs, OutcomeRetentionMs: retentionMs}
	runWithCluster(t, testcluster.Config{Settings: settings}, test)
}

// abandonTransaction returns the token of transaction, and ends it without a commit.
func (f *fixture) abandonTransaction(transaction *client.Transaction) client.CommitToken {
	token, err := transaction.GetCommitToken()
	f.requireSuccess(err)
	transaction.Rollback()
	return token
}

func TestTokenOfALongTransactionResolves(t *testing.T) {
	runWithTokenRetention(t, func(f *fixture) {
		aborted, committed := f.beginWrites(f.client, "1", "a"), f.beginWrites(f.client, "1", "b")
		lockOnly := f.beginWrites(f.client, "")
		f.requireSuccess(lockOnly.LockKey([]byte("c")))
		time.Sleep(2 * tokenRetention)
		expectedOutcomes := map[client.CommitToken]bool{f.abandonTransaction(aborted): false}
		for _, transaction := range []*client.Transaction{committed, lockOnly} {
			_, err := transaction.Commit(f.ctx)
			f.requireSuccess(err)
			token, _ := transaction.GetCommitToken()
			expectedOutcomes[token] = true
		}
		f.commitWrites("2", "a", "b", "c")
		time.Sleep(tokenRetention * 3 / 4)
		for token, expected := range expectedOutcomes {
			f.requireOutcome(token, expected)
		}
	})
}

func TestTokenTakenEarlyResolvesAfterAnUnknownOutcome(t *testing.T) {
	runWithTokenRetention(t, func(f *fixture) {
		transaction := f.beginWrites(f.client, "1", "a")
		token, _ := transaction.GetCommitToken()
		time.Sleep(2 * tokenRetention)
		f.filterFrames(transport.MethodCommit, func(simnet.FrameInfo) simnet.Action { return simnet.Action{Drop: true} })
		_, err := transaction.Commit(f.newDeadline(time.Second))
		f.requireUnknown(err)
		time.Sleep(tokenRetention * 3 / 4)
		f.requireOutcome(token, false)
	})
}

func TestTokenTakenAfterACollectedCommitIsNotReportedAsAborted(t *testing.T) {
	runWithTokenRetention(t, func(f *fixture) {
		transaction := f.beginWrites(f.observer, "1", "a")
		_, err := transaction.Commit(f.ctx)
		f.requireSuccess(err)
		f.commitWrites("2", "a")
		time.Sleep(2 * tokenRetention)
		f.commitWrites("3", "a")
		token, _ := transaction.GetCommitToken()
		if _, isCommitted, err := f.client.ResolveCommit(f.ctx, token); !isCommitted {
			f.requireError(err, client.ErrSnapshotTooOld)
		}
	})
}

func TestTokenResolvesAfterAnOutageLongerThanTheRetention(t *testing.T) {
	testtier.RequireIntegration(t)
	for name, test := range map[string]struct{ hasOlderHold, keepsHeartbeats bool }{
		"stores are down":               {},
		"an older hold blocks GC":       {hasOlderHold: true},
		"stores are cut off from peers": {keepsHeartbeats: true},
	} {
		t.Run(name, func(t *testing.T) {
			runWithTokenRetention(t, func(f *fixture) {
				if test.hasOlderHold {
					f.requireSuccess(f.client.CreateHold(f.ctx, "report", f.commitWrites("1", "b"), time.Hour))
				}
				time.Sleep(2 * tokenRetention)
				token := f.abandonTransaction(f.beginWrites(f.client, "1", "a"))
				f.cluster.Network.SetFilter(func(from, to string, _ simnet.FrameInfo) simnet.Action {
					return simnet.Action{Drop: strings.HasPrefix(from, "store") &&
						(strings.HasPrefix(to, "store") || !test.keepsHeartbeats)}
				})
				time.Sleep(2 * tokenRetention)
				f.cluster.Network.SetFilter(nil)
				f.requireSuccess(f.client.DeleteHold(f.ctx, "report"))
				time.Sleep(tokenRetention / 4)
				f.requireOutcome(token, false)
			})
		})
	}
}

func TestTokenOfASlowBatchResolvesForOneRetention(t *testing.T) {
	runWithTokenRetention(t, func(f *fixture) {
		f.disableFastPath()
		f.cluster.Network.SetFilter(func(_, _ string, frame simnet.FrameInfo) simnet.Action {
			return simnet.Action{Drop: frame.Method == transport.MethodExecuteBatch || frame.Method == transport.MethodResolveBatch}
		})
		_, err := f.client.ExecuteBatch(f.newDeadline(tokenRetention*3/4), client.AddInt64([]byte("a"), 1))
		token := f.requireUnknown(err)
		f.cluster.Network.SetFilter(nil)
		time.Sleep(tokenRetention)
		f.requireOutcome(token, false)
		time.Sleep(tokenRetention)
		_, err = f.observer.OpenSnapshotAt(f.ctx, client.NewTimestamp(time.Now().Add(-2*tokenRetention)))
		f.requireError(err, client.ErrSnapshotTooOld) // The hold of the token has ended.
	})
}

func TestTokenOfABatchThatOutlastsTheRetentionResolves(t *testing.T) {
	runWithTokenRetention(t, func(f *fixture) {
		f.disableFastPath()
		f.cluster.Network.SetFilter(func(_, _ string, frame simnet.FrameInfo) simnet.Action {
			return simnet.Action{Drop: frame.Method == transport.MethodExecuteBatch || frame.Method == transport.MethodResolveBatch}
		})
		_, err := f.client.ExecuteBatch(f.newDeadline(2*tokenRetention), client.AddInt64([]byte("a"), 1))
		token := f.requireUnknown(err)
		f.cluster.Network.SetFilter(nil)
		time.Sleep(tokenRetention / 2)
		f.requireOutcome(token, false)
	})
}

func TestTokenResolvesAfterTheRetention(t *testing.T) {
	settings := &pb.ClusterSettings{GcRetentionMs: uint64(tokenRetention.Milliseconds())}
	runWithCluster(t, testcluster.Config{Settings: settings}, func(f *fixture) {
		abortedToken := f.abandonTransaction(f.beginWrites(f.client, "1", "a"))
		transaction := f.beginWrites(f.client, "2", "a")
		commitTS, err := transaction.Commit(f.ctx)
		f.requireSuccess(err)
		committedToken, err := transaction.GetCommitToken()
		f.requireSuccess(err)
		f.waitUntilCollected(f.commitWrites("3", "a"))
		time.Sleep(2 * time.Second) // The stores run their passes.
		f.requireOutcome(abortedToken, false)
		if resolvedTS := f.requireOutcome(committedToken, true); resolvedTS != commitTS {
			f.Fatalf("the token has commit_ts=%d: expected %d", resolvedTS, commitTS)
		}
	})
}

func TestTokenPreventsAnotherAttemptOfRunTransaction(t *testing.T) {
	runWithDefaults(t, func(f *fixture) {
		attemptCount := 0
		_, err := f.client.RunTransaction(f.ctx, func(transaction *client.Transaction) error {
			f.requireSuccess(transaction.SetValue([]byte("a"), []byte("1")))
			token, err := transaction.GetCommitToken()
			if attemptCount++; attemptCount == 1 {
				f.requireOutcome(token, false)
			}
			return err
		})
		f.requireError(err, client.ErrConflict)
		f.requireValues("", "a")
	})
}

func TestLoadRowsRefusesASnapshotOfAnotherCluster(t *testing.T) {
	runWithDefaults(t, func(f *fixture) {
		otherCluster, err := testcluster.Start(testcluster.Config{Network: simnet.New(1)})
		f.requireSuccess(err)
		defer otherCluster.Close()
		snapshot, err := otherCluster.MustNewClient(f.T).OpenSnapshot(f.ctx)
		f.requireSuccess(err)
		defer snapshot.Close()
		rows := []client.KeyValue{{Key: []byte("a"), Value: []byte("1")}}
		f.requireError(f.client.LoadRows(f.ctx, rows, client.LoadOptions{Snapshot: snapshot}), client.ErrInvalidArgument)
	})
}

// executeUnknownFastBatch returns the token of operations, which take the fast path and lose their frames of lostKind until timeout.
func (f *fixture) executeUnknownFastBatch(lostKind transport.FrameKind, timeout time.Duration, operations ...client.Operation) client.CommitToken {
	f.Helper()
	var isSent atomic.Bool
	counts := f.countPaths(func(frame simnet.FrameInfo) simnet.Action {
		if frame.Method == transport.MethodCommitOperations {
			isSent.Store(true)
			return simnet.Action{Drop: frame.Kind == lostKind}
		}
		return simnet.Action{Drop: frame.Method == transport.MethodCheckStatus && isSent.Load()}
	})
	token := f.requireUnknown(getError(f.client.ExecuteBatch(f.newDeadline(timeout), operations...)))
	f.requirePaths(counts, 1, 1, 0)
	f.cluster.Network.SetFilter(nil)
	return token
}

func TestTokenOfAFastPathBatchThatOutlastsTheRetentionResolves(t *testing.T) {
	runWithTokenRetention(t, func(f *fixture) {
		f.prepareCounters()
		token := f.executeUnknownFastBatch(transport.FrameRequest, 2*tokenRetention, addToBothRanges...)
		time.Sleep(tokenRetention / 2)
		f.requireOutcome(token, false)
	})
}

// GC deletes the primary's commit record, which is a version, a deletion or a lock record.
func TestTokenOfAFastPathBatchResolvesAfterGC(t *testing.T) {
	testtier.RequireIntegration(t)
	key := []byte("q")
	for name, primary := range map[string]client.Operation{
		"version": client.SetValue(key, nil), "deletion": client.DeleteKey(key), "lock record": client.RequireKey(key),
	} {
		t.Run(name, func(t *testing.T) {
			runWithShortRetention(t, func(f *fixture) {
				f.prepareCounters()
				token := f.executeUnknownFastBatch(transport.FrameReply, time.Second, client.SetValue([]byte("a"), nil), primary)
				commitTS := f.requireOutcome(token, true)
				f.waitUntilCollected(f.commitWrites("later", "a", "q"))
				time.Sleep(2 * time.Second) // The stores run their passes.
				if resolvedTS := f.requireOutcome(token, true); resolvedTS != commitTS {
					f.Fatalf("commit_ts=%d after GC: expected %d", resolvedTS, commitTS)
				}
			})
		})
	}
}
