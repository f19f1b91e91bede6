package tikv

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	tikverr "github.com/tikv/client-go/v2/error"
	"github.com/tikv/client-go/v2/tikvrpc"
	"github.com/tikv/client-go/v2/tikvrpc/interceptor"
	"golang.org/x/sync/errgroup"

	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
	"github.com/perkv/perkv/internal/tikvcompat"
)

func TestOnePhaseCommitNeedsNoCommitRequest(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	f := newFixture(t, testcluster.Config{}, "m")
	for _, keys := range [][]string{{"a", "z"}, {"a", "b"}} {
		transaction, before := f.beginTransaction("1", keys...), f.getTimestamp()
		transaction.SetEnable1PC(true)
		interceptCommits(transaction, func(*kvrpcpb.CommitRequest) { t.Errorf("keys=%q: a commit request was sent: expected none", keys) })
		f.requireSuccess(transaction.Commit(f.ctx))
		if commitTS := getCommitTS(transaction); commitTS <= before {
			t.Errorf("commit_ts=%d: expected it to exceed the earlier timestamp %d", commitTS, before)
		}
	}
	f.requireRows(f.getTimestamp(), "a=1 b=1 z=1")
}

// A client repeats a request after a timeout, while the first may still run.
func TestRepeatedOnePhaseCommitsAgreeOnOneTimestamp(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	f := newFixture(t, testcluster.Config{}, "m")
	store := f.connectStore()
	for index := range 20 {
		value := fmt.Append(nil, index)
		request := &kvrpcpb.PrewriteRequest{
			StartVersion: f.getTimestamp(), PrimaryLock: []byte("a"), LockTtl: longLockTTLMS, TryOnePc: true,
			Mutations: []*kvrpcpb.Mutation{{Key: []byte("a"), Value: value}, {Key: []byte("z"), Value: value}},
		}
		var timestamps [4]uint64
		sendRequest := func(attemptIndex int) error {
			response, err := store.KvPrewrite(f.ctx, request)
			if timestamps[attemptIndex] = response.GetOnePcCommitTs(); timestamps[attemptIndex] == 0 {
				return fmt.Errorf("response=%v error=%v: expected a commit", response, err)
			}
			return nil
		}
		var attempts errgroup.Group
		for attemptIndex := range 3 {
			attempts.Go(func() error { return sendRequest(attemptIndex) })
		}
		f.requireSuccess(attempts.Wait())
		f.requireSuccess(sendRequest(3))
		if commitTS := timestamps[0]; timestamps != [4]uint64{commitTS, commitTS, commitTS, commitTS} {
			t.Fatalf("commit_timestamps=%v: expected one value", timestamps)
		}
		f.requireRows(timestamps[0], fmt.Sprintf("a=%d z=%[1]d", index))
	}
}

func TestOnePhaseCommitWithoutMajorityIsUndetermined(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	f := newClusterFixture(t, testcluster.Config{})
	f.startFrontEnd(tikvcompat.Config{RequestTimeout: 500 * time.Millisecond})
	f.tikv = f.newClient()
	for f.beginTransaction("0", "a").Commit(f.ctx) != nil && f.ctx.Err() == nil { // The front end caches the route.
	}
	transaction := f.beginTransaction("1", "a")
	transaction.SetEnable1PC(true)
	ctx, cancel := context.WithCancel(f.ctx)
	defer cancel()
	var hasFailedCall atomic.Bool
	transaction.SetRPCInterceptor(interceptor.NewRPCInterceptor("test", func(next interceptor.RPCInterceptorFunc) interceptor.RPCInterceptorFunc {
		return func(target string, request *tikvrpc.Request) (*tikvrpc.Response, error) {
			for _, store := range f.cluster.ListStores() {
				store.HangSyncs()
			}
			response, err := next(target, request)
			hasFailedCall.Store(err != nil)
			cancel()
			return response, err
		}
	}))
	err := transaction.Commit(ctx)
	for _, store := range f.cluster.ListStores() {
		store.ResumeSyncs()
	}
	commitTS, outcomeError := f.waitForOutcome(transaction.StartTS(), []byte("a"))
	f.requireSuccess(outcomeError)
	// On a stalled machine the front end may time out before it sends the commit, which is a definite failure.
	if (commitTS != 0 || hasFailedCall.Load()) && !tikverr.IsErrorUndetermined(err) {
		t.Fatalf("commit gave %v, and commit_ts=%d: expected ErrResultUndetermined", err, commitTS)
	}
	f.requireRows(f.getTimestamp(), map[bool]string{true: "a=1", false: "a=0"}[commitTS != 0])
}

func TestRepeatedOnePhaseCommitSucceedsAfterItsCheckedKeyIsWritten(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	f := newFixture(t, testcluster.Config{}, "m")
	request := &kvrpcpb.PrewriteRequest{
		StartVersion: f.getTimestamp(), PrimaryLock: []byte("a"), LockTtl: longLockTTLMS, TryOnePc: true,
		Mutations: []*kvrpcpb.Mutation{{Key: []byte("a"), Value: []byte("1")}, {Key: []byte("z"), Op: kvrpcpb.Op_CheckNotExists}},
	}
	first, err := f.connectStore().KvPrewrite(f.ctx, request)
	f.requireSuccess(err)
	f.requireSuccess(f.beginTransaction("2", "z").Commit(f.ctx))
	second, err := f.connectStore().KvPrewrite(f.ctx, request)
	if f.requireSuccess(err); first.OnePcCommitTs == 0 || second.OnePcCommitTs != first.OnePcCommitTs {
		t.Fatalf("first=%v second=%v: expected the same commit timestamp", first, second)
	}
}
