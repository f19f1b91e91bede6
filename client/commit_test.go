package client_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/coordinator"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// spreadKeys has the primary, a key of its range, and a key of each other range.
var spreadKeys = []string{"j", "i", "a", "z"}

func (f *fixture) requireUnknown(err error) client.CommitToken {
	f.Helper()
	unknown, ok := errors.AsType[*client.CommitUnknownError](err)
	if !ok || !errors.Is(err, client.ErrCommitUnknown) || errors.Is(err, client.ErrUnavailable) {
		f.Fatalf("err=%v: expected only an unknown outcome", err)
	}
	return unknown.Token
}

func TestTX3aLostCommitReplyIsRetried(t *testing.T) {
	runWithDefaults(t, func(f *fixture) {
		var isDropped atomic.Bool
		f.filterFrames(transport.MethodCommit, func(frame simnet.FrameInfo) simnet.Action {
			return simnet.Action{Drop: frame.Kind == transport.FrameReply && !isDropped.Swap(true)}
		})
		transaction := f.beginWrites(f.client, "new", spreadKeys...)
		commitTS, err := transaction.Commit(f.ctx)
		f.requireSuccess(err)
		token, _ := transaction.GetCommitToken()
		if resolvedTS := f.requireOutcome(token, true); resolvedTS != commitTS || !isDropped.Load() {
			f.Fatalf("commit_ts=%d resolved_ts=%d is_dropped=%t", commitTS, resolvedTS, isDropped.Load())
		}
		f.requireValues("new", spreadKeys...)
	})
}

func TestTX3bCanceledCommitIsUnknown(t *testing.T) {
	runWithDefaults(t, func(f *fixture) {
		ctx, cancel := context.WithCancel(f.ctx)
		defer cancel()
		f.filterFrames(transport.MethodCommit, func(frame simnet.FrameInfo) simnet.Action {
			if frame.Kind == transport.FrameReply {
				cancel()
			}
			return dropSuccessReplies(frame)
		})
		transaction := f.beginWrites(f.client, "new", spreadKeys...)
		savedToken, _ := transaction.GetCommitToken()
		_, err := transaction.Commit(ctx)
		f.requireError(err, context.Canceled)
		if token := f.requireUnknown(err); token != savedToken {
			f.Fatalf("token=%v: expected %v", token, savedToken)
		}
		time.Sleep(20 * time.Millisecond) // A wrong rollback of the secondaries would arrive now.
		f.requireValues("new", spreadKeys...)
		f.requireOutcome(savedToken, true)
	})
}

func TestTX3cTimeoutThenSplitCommits(t *testing.T) {
	runWithDefaults(t, func(f *fixture) {
		var splitter sync.WaitGroup
		var isDropped atomic.Bool
		f.filterFrames(transport.MethodCommit, func(frame simnet.FrameInfo) simnet.Action {
			if frame.Kind != transport.FrameReply || isDropped.Swap(true) {
				return simnet.Action{}
			}
			splitter.Go(func() { // Separates the two keys of the commit request.
				if err := f.cluster.SplitRange(f.ctx, []byte("j")); err != nil {
					f.Error(err)
				}
			})
			return simnet.Action{Drop: true}
		})
		_, err := f.beginWrites(f.client, "new", spreadKeys...).Commit(f.ctx)
		splitter.Wait()
		f.requireSuccess(err)
		f.requireValues("new", spreadKeys...)
	})
}

func TestTX3cTimeoutThenLostMajorityIsUnknown(t *testing.T) {
	runWithDefaults(t, func(f *fixture) {
		f.filterFrames(transport.MethodCommit, func(frame simnet.FrameInfo) simnet.Action {
			if frame.Kind == transport.FrameReply {
				f.cluster.Network.IsolateHost("store0")
				f.cluster.Network.IsolateHost("store1")
			}
			return dropSuccessReplies(frame)
		})
		_, err := f.beginWrites(f.client, "new", spreadKeys...).Commit(f.newDeadline(8 * time.Second))
		token := f.requireUnknown(err)
		f.cluster.Network.HealPartitions()
		f.requireValues("new", spreadKeys...)
		f.requireOutcome(token, true)
	})
}

func TestResolveCommitPreventsADelayedCommit(t *testing.T) {
	runWithDefaults(t, func(f *fixture) {
		f.filterFrames(transport.MethodCommit, func(frame simnet.FrameInfo) simnet.Action {
			return simnet.Action{Hold: !frame.IsReply()}
		})
		_, err := f.beginWrites(f.client, "new", spreadKeys...).Commit(f.newDeadline(time.Second))
		token := f.requireUnknown(err)
		f.requireOutcome(token, false)
		if f.cluster.Network.ReleaseHeldFrames() == 0 {
			f.Fatal("no commit was held")
		}
		time.Sleep(100 * time.Millisecond)
		f.requireValues("", spreadKeys...)
		f.requireOutcome(token, false)
	})
}

func TestPrewriteTimeoutIsADefiniteFailure(t *testing.T) {
	runWithDefaults(t, func(f *fixture) {
		f.filterFrames(transport.MethodPrewrite, dropSuccessReplies)
		transaction := f.beginWrites(f.client, "new", spreadKeys...)
		_, err := transaction.Commit(f.newDeadline(time.Second))
		f.requireError(err, client.ErrUnavailable, context.DeadlineExceeded)
		if errors.Is(err, client.ErrCommitUnknown) {
			f.Fatalf("err=%v: no commit was sent", err)
		}
		token, _ := transaction.GetCommitToken()
		f.requireOutcome(token, false)
		f.requireValues("", spreadKeys...)
	})
}

func TestTX5aConflictRerunsOnANewSnapshot(t *testing.T) {
	runWithDefaults(t, func(f *fixture) {
		const workerCount, incrementCount = 8, 10
		var workers sync.WaitGroup
		var runCount atomic.Int64
		for worker := range workerCount {
			workers.Go(func() {
				for range incrementCount {
					_, err := f.client.RunTransaction(f.ctx, func(transaction *client.Transaction) error {
						runCount.Add(1)
						return errors.Join(incrementCounter(f.ctx, transaction, spreadKeys[2+worker%2]),
							incrementCounter(f.ctx, transaction, spreadKeys[3-worker%2]))
					})
					if err != nil {
						f.Error(err)
					}
				}
			})
		}
		workers.Wait()
		f.requireValues(strconv.Itoa(workerCount*incrementCount), "a", "z")
		if runCount.Load() == workerCount*incrementCount {
			f.Fatal("no transaction conflicted")
		}
	})
}

func TestTX5bUnknownOutcomeIsNotRerun(t *testing.T) {
	runWithDefaults(t, func(f *fixture) {
		f.filterFrames(transport.MethodCommit, dropSuccessReplies)
		runCount := 0
		_, err := f.client.RunTransaction(f.newDeadline(10*time.Second), func(transaction *client.Transaction) error {
			runCount++
			return incrementCounter(f.ctx, transaction, "a")
		})
		f.requireOutcome(f.requireUnknown(err), true)
		f.requireValues("1", "a")
		if runCount != 1 {
			f.Fatalf("run_count=%d: expected 1", runCount)
		}
	})
}

// startReader reads keys in a loop, and checks that they are all present or all absent, until stop is called.
func (f *fixture) startReader(keys ...string) (stop func()) {
	var reader sync.WaitGroup
	var isStopped atomic.Bool
	var byteKeys [][]byte
	for _, key := range keys {
		byteKeys = append(byteKeys, []byte(key))
	}
	reader.Go(func() {
		for !isStopped.Load() {
			_, err := f.observer.RunTransaction(f.ctx, func(transaction *client.Transaction) error {
				values, err := transaction.GetValues(f.ctx, byteKeys)
				if len(values) != 0 && len(values) != len(keys) {
					return fmt.Errorf("read %d of %d keys", len(values), len(keys))
				}
				return err
			})
			if err != nil {
				f.Error(err)
				return
			}
			time.Sleep(10 * time.Millisecond)
		}
	})
	return func() {
		isStopped.Store(true)
		reader.Wait()
	}
}

func TestTX9aIdleTransactionCommits(t *testing.T) {
	runWithDefaults(t, func(f *fixture) {
		transaction := f.beginWrites(f.client, "new", spreadKeys...)
		time.Sleep(10 * time.Second)
		defer f.startReader(spreadKeys...)()
		_, err := transaction.Commit(f.ctx)
		f.requireSuccess(err)
	})
}

// delayLastRange delays the prewrites that start at key "z", and counts the keep-alives.
func (f *fixture) delayLastRange(delay time.Duration) *atomic.Int64 {
	var keepAliveCount atomic.Int64
	f.cluster.Network.SetFilter(func(from, _ string, frame simnet.FrameInfo) simnet.Action {
		request := &pb.PrewriteRequest{}
		switch {
		case from != "client":
		case frame.Method == transport.MethodKeepAlive:
			keepAliveCount.Add(1)
		case frame.Method == transport.MethodPrewrite && request.UnmarshalVT(frame.Payload) == nil &&
			string(request.Mutations[0].Key) == "z":
			return simnet.Action{Delay: delay}
		}
		return simnet.Action{}
	})
	return &keepAliveCount
}

// Keep-alives are not replicated, so each new leader must get one within the TTL of the prewrite.
func TestTX9bKeepAlivesFollowTheLeader(t *testing.T) {
	runWithDefaults(t, func(f *fixture) {
		defer f.startReader("j", "z")()
		transaction := f.beginWrites(f.client, "new", "j")
		f.requireSuccess(transaction.SetValue([]byte("z"), make([]byte, 2<<20)))
		f.delayLastRange(8 * time.Second)
		var committer sync.WaitGroup
		defer committer.Wait()
		committer.Go(func() {
			if _, err := transaction.Commit(f.ctx); err != nil {
				f.Error(err)
			}
		})
		for _, store := range f.cluster.ListStores() {
			time.Sleep(2050 * time.Millisecond)
			nodeID, err := f.cluster.GetNodeID(f.ctx, store)
			f.requireSuccess(err)
			f.requireSuccess(f.cluster.TransferLeader(f.ctx, []byte("j"), nodeID))
		}
	})
}

func TestTX9bSlowPrewriteIsKeptAlive(t *testing.T) {
	runWithDefaults(t, func(f *fixture) {
		defer f.startReader(spreadKeys...)()
		keepAliveCount := f.delayLastRange(1500 * time.Millisecond)
		_, err := f.beginWrites(f.client, "new", spreadKeys...).Commit(f.ctx)
		f.requireSuccess(err)
		countAtCommit := keepAliveCount.Load()

		_, err = f.beginWrites(f.client, "fast", "b", "k").Commit(f.ctx)
		f.requireSuccess(err)
		time.Sleep(5 * time.Second)
		if count := keepAliveCount.Load(); countAtCommit == 0 || count != countAtCommit {
			f.Fatalf("%d keep-alives until the commit and %d after it", countAtCommit, count-countAtCommit)
		}
	})
}

func TestTX9bLargeTransactionCommitsOnASlowLinkAcrossSplits(t *testing.T) {
	runWithDefaults(t, func(f *fixture) {
		const keyCount = 10_000
		for _, store := range f.cluster.ListStores() {
			f.cluster.Network.SetLink("client", store.Name, simnet.Link{Latency: time.Millisecond, BytesPerSecond: 1 << 20})
		}
		f.requireSuccess(f.observer.SplitRanges(f.ctx, [][]byte{[]byte("k03000"), []byte("k03001")}))
		defer f.startReader("z", "k00000", "k09999")()
		transaction, value := f.beginWrites(f.client, "primary", "z"), bytes.Repeat([]byte("v"), 300)
		for i := range keyCount {
			f.requireSuccess(transaction.SetValue(fmt.Appendf(nil, "k%05d", i), value))
		}
		_, err := transaction.Commit(f.ctx)
		f.requireSuccess(err)
		snapshot, err := f.observer.OpenSnapshot(f.ctx)
		f.requireSuccess(err)
		defer snapshot.Close()
		if rows := f.collectRows(snapshot, "k", "l", client.ScanOptions{}); len(rows) != keyCount {
			f.Fatalf("row_count=%d: expected %d", len(rows), keyCount)
		}
	})
}

func TestTX8CrashedCoordinatorLeavesAllOrNothing(t *testing.T) {
	runWithDefaults(t, func(f *fixture) {
		for point := coordinator.CrashAfterSecondaryPrewrite; point <= coordinator.CrashAfterPrimaryCommit; point++ {
			f.commitWrites("old", spreadKeys...)
			_, err := f.beginWrites(f.client, "new", spreadKeys...).Commit(coordinator.WithCrashPoint(f.ctx, point))
			isCommitted, expected := point == coordinator.CrashAfterPrimaryCommit, "old"
			if isCommitted {
				expected = "new"
			}
			f.requireValues(expected, spreadKeys...)
			f.requireOutcome(f.requireUnknown(err), isCommitted)
		}
	})
}

func TestSecondaryCommitsShareRequestsAndCloseFlushesThem(t *testing.T) {
	runWithDefaults(t, func(f *fixture) {
		const transactionCount = 100
		var resolvedCount atomic.Int64
		requestCount := f.filterFrames(transport.MethodResolveLocks, func(frame simnet.FrameInfo) simnet.Action {
			if request := (&pb.ResolveLocksRequest{}); !frame.IsReply() && request.UnmarshalVT(frame.Payload) == nil {
				resolvedCount.Add(int64(len(request.Resolutions)))
			}
			return simnet.Action{Delay: 20 * time.Millisecond}
		})
		var workers sync.WaitGroup
		for i := range transactionCount {
			transaction := f.beginWrites(f.client, "new", fmt.Sprint("a", i), fmt.Sprint("z", i))
			workers.Go(func() {
				if _, err := transaction.Commit(f.ctx); err != nil {
					f.Error(err)
				}
			})
		}
		workers.Wait()
		f.requireSuccess(f.client.Close())
		if resolvedCount.Load() < transactionCount || requestCount.Load() > transactionCount/4 {
			f.Fatalf("%d resolutions in %d requests", resolvedCount.Load(), requestCount.Load())
		}
	})
}

func TestConflictReleasesTheOtherLocksAtOnce(t *testing.T) {
	runWithDefaults(t, func(f *fixture) {
		transaction := f.beginWrites(f.client, "loser", "a", "j", "z")
		f.requireReaderValues(transaction, "", "b", "k", "y") // Finds the leaders, so no prewrite is redirected.
		f.commitWrites("winner", "a")                         // The primary's range is prewritten last.
		requestCount := f.filterFrames(transport.MethodResolveLocks, nil)
		_, err := transaction.Commit(f.ctx)
		f.requireError(err, client.ErrConflict)
		time.Sleep(10 * time.Millisecond)
		if count := requestCount.Load(); count != 2 {
			f.Fatalf("%d rollback requests: expected one for each range that took a lock", count)
		}
		f.requireValues("", "j", "z")
	})
}

func TestTransactionBeyondTheLockMemoryFailsAndReleasesIt(t *testing.T) {
	runWithDefaults(t, func(f *fixture) {
		transaction := f.beginWrites(f.client, "new", "a")
		for i := range 10_000 { // 40 MB of keys.
			f.requireSuccess(transaction.LockKey(fmt.Appendf(nil, "k%04000d", i)))
		}
		_, err := transaction.Commit(f.ctx)
		f.requireError(err, client.ErrTooLarge)
		f.requireSuccess(f.ctx.Err())
		f.commitWrites("next", "a", "k")
	})
}
