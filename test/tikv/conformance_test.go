package tikv

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/pdpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"

	"github.com/perkv/perkv/internal/node"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
	"github.com/perkv/perkv/internal/tikvcompat"
)

// killReplicas kills replicaCount stores of the range of key. The oracle stays available only if two other stores run.
func (f *fixture) killReplicas(key string, replicaCount int) {
	f.Helper()
	route, err := f.cluster.LocateKey(f.ctx, []byte(key))
	f.requireSuccess(err)
	for _, replica := range route.Nodes[:replicaCount] {
		f.cluster.FindNode(replica.Address).Kill()
	}
}

func TestCallsOnAnUnavailableRangeFail(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	f := newClusterFixture(t, testcluster.Config{StoreCount: 5})
	f.startFrontEnd(tikvcompat.Config{RequestTimeout: 500 * time.Millisecond})
	f.tikv = f.newClient()
	f.killReplicas("a", 2)
	snapshot := f.tikv.GetSnapshot(f.getTimestamp())
	_, err := snapshot.Get(f.ctx, []byte("a"))
	f.requireError(err, "is unavailable")
	_, err = snapshot.Iter([]byte("a"), nil) // It takes no context.
	f.requireError(err, "is unavailable")
	f.requireError(f.beginTransaction("1", "a").Commit(f.ctx), "is unavailable")
}

func (f *fixture) requireUnlocked(key string) {
	f.Helper()
	f.requireSuccess(f.beginTransaction("later", key).Commit(f.ctx))
}

func TestFailedOnePhaseCommitLeavesNoLock(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	f := newFixture(t, testcluster.Config{}, "m")
	f.prewriteKeys(longLockTTLMS, "1", "z") // The request waits for this lock, and locks its other key meanwhile.
	response, err := f.connectStore().KvPrewrite(f.ctx, &kvrpcpb.PrewriteRequest{
		StartVersion: f.getTimestamp(), PrimaryLock: []byte("a"), LockTtl: longLockTTLMS, TryOnePc: true,
		Mutations: []*kvrpcpb.Mutation{{Key: []byte("a")}, {Key: []byte("z")}},
	})
	f.requireError(errors.New(fmt.Sprint(response, err)), "conflict")
	f.requireUnlocked("a")
}

func TestRollbackWithInvalidKeyLeavesNoLock(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	f := newFixture(t, testcluster.Config{})
	f.requireSuccess(f.prewriteKeys(longLockTTLMS, "1", "a").rollBackKeys("", "a", strings.Repeat("k", 5000)))
	f.requireUnlocked("a")
}

func TestUnaryCallsAreRefusedInTheirResponse(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	f := newFixture(t, testcluster.Config{})
	store, fragment := f.connectStore(), "perkv does not support"
	requireRefusal := func(response fmt.Stringer, err error) {
		t.Helper()
		f.requireSuccess(err)
		f.requireError(errors.New(response.String()), fragment)
	}
	requireRefusal(store.RawCompareAndSwap(f.ctx, &kvrpcpb.RawCASRequest{}))
	requireRefusal(store.RawGetKeyTTL(f.ctx, &kvrpcpb.RawGetKeyTTLRequest{}))
	requireRefusal(store.RawChecksum(f.ctx, &kvrpcpb.RawChecksumRequest{}))
	requireRefusal(store.RawPut(f.ctx, &kvrpcpb.RawPutRequest{}))
	requireRefusal(store.KvPessimisticLock(f.ctx, &kvrpcpb.PessimisticLockRequest{}))
}

func TestTransactionAboveKeyLimitIsRefused(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	f := newFixture(t, testcluster.Config{})
	response, err := f.connectStore().KvPrewrite(f.ctx, &kvrpcpb.PrewriteRequest{
		StartVersion: f.getTimestamp(), PrimaryLock: []byte("a"), Mutations: []*kvrpcpb.Mutation{{Key: []byte("a")}},
		TxnSize: 500_001,
	})
	f.requireError(errors.New(fmt.Sprint(response, err)), "the limit is 500000 keys")
}

func TestCommandsForUnavailableRangeDoNotBlockTheirStream(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	const blockedCount = 4500
	f := newClusterFixture(t, testcluster.Config{StoreCount: 5})
	f.startFrontEnd(tikvcompat.Config{RequestTimeout: time.Hour})
	f.killReplicas("a", 3)
	get := &tikvpb.BatchCommandsRequest_Request_Get{Get: &kvrpcpb.GetRequest{Key: []byte("a"), Version: math.MaxUint64}}
	empty := &tikvpb.BatchCommandsRequest_Request_Empty{Empty: &tikvpb.BatchCommandsEmptyRequest{}}
	stream, err := f.connectStore().BatchCommands(f.ctx)
	f.requireSuccess(err)
	f.requireSuccess(stream.Send(&tikvpb.BatchCommandsRequest{
		Requests: append(slices.Repeat([]*tikvpb.BatchCommandsRequest_Request{{Cmd: get}}, blockedCount),
			&tikvpb.BatchCommandsRequest_Request{Cmd: empty}),
		RequestIds: append(make([]uint64, blockedCount), 1),
	}))
	for isAnswered := false; !isAnswered; {
		response, err := stream.Recv()
		f.requireSuccess(err)
		isAnswered = slices.Contains(response.RequestIds, 1)
	}
}

func TestLockResponsesDescribeTheLock(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	f := newFixture(t, testcluster.Config{})
	m := f.prewriteKeys(longLockTTLMS, "1", "a")
	heartbeat, err := m.store.KvTxnHeartBeat(f.ctx,
		&kvrpcpb.TxnHeartBeatRequest{PrimaryLock: m.primaryKey, StartVersion: m.startTS, AdviseLockTtl: 1000})
	if err != nil || heartbeat.LockTtl < longLockTTLMS/2 {
		t.Fatalf("the heartbeat gave %v, error %v: expected a TTL of about %d ms", heartbeat, err, longLockTTLMS)
	}
	absent := &kvrpcpb.CheckTxnStatusRequest{PrimaryKey: []byte("b"), LockTs: f.getTimestamp(), RollbackIfNotExist: true}
	locked := &kvrpcpb.CheckTxnStatusRequest{PrimaryKey: m.primaryKey, LockTs: m.startTS, CurrentTs: math.MaxUint64}
	for request, action := range map[*kvrpcpb.CheckTxnStatusRequest]kvrpcpb.Action{
		absent: kvrpcpb.Action_LockNotExistRollback, locked: kvrpcpb.Action_TTLExpireRollback,
	} {
		for _, expected := range []kvrpcpb.Action{action, kvrpcpb.Action_NoAction} {
			response, err := m.store.KvCheckTxnStatus(f.ctx, request)
			if getKeyError(response, err) != nil || response.Action != expected || response.LockTtl != 0 {
				t.Fatalf("request %v gave %v, error %v: expected a rolled back transaction and %s", request, response, err, expected)
			}
		}
	}
}

func TestCommitSucceedsAlthoughEachAttemptFollowsAReader(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	const maxAttemptCount, networkDelay = 20, 100 * time.Millisecond
	f := newFixture(t, testcluster.Config{}, "m")
	m := f.prewriteKeys(longLockTTLMS, "1", "a", "z")
	var readers sync.WaitGroup
	defer readers.Wait()
	for range maxAttemptCount {
		commitTS := f.getTimestamp()
		request := &kvrpcpb.GetRequest{Key: []byte("z"), Version: f.getTimestamp()}
		var response *kvrpcpb.GetResponse
		var readErr error
		readers.Go(func() { response, readErr = m.store.KvGet(f.ctx, request) })
		time.Sleep(networkDelay)
		err := m.commitKeys(commitTS, "a")
		readers.Wait()
		if f.requireSuccess(getKeyError(response, readErr)); response.NotFound != (err != nil) {
			t.Fatalf("the read gave %v and the commit gave %v: expected a value exactly after a commit", response, err)
		}
		if err == nil {
			return
		}
		f.requireError(err, "commit_ts_expired")
	}
	t.Fatalf("readers invalidated %d commit timestamps: expected a commit", maxAttemptCount)
}

func TestGetOfTheNewestValueDoesNotPushACommit(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	f := newFixture(t, testcluster.Config{}, "m")
	f.requireSuccess(f.beginTransaction("old", "a", "z").Commit(f.ctx))
	pending := f.prewriteKeys(longLockTTLMS, "new", "a", "z")
	requireValues := func(expected string) {
		for _, key := range convertKeys("a", "z") {
			response, err := pending.store.KvGet(f.ctx, &kvrpcpb.GetRequest{Key: key, Version: math.MaxUint64})
			if getKeyError(response, err) != nil || string(response.Value) != expected {
				t.Fatalf("key=%q gave %v, error %v: expected %q", key, response, err, expected)
			}
		}
	}
	commitTS := f.getTimestamp()
	requireValues("old")
	f.requireSuccess(pending.commitKeys(commitTS, "a"))
	requireValues("new")
}

func TestFewCommandsWaitForAFailingRange(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	f := newClusterFixture(t, testcluster.Config{StoreCount: 5})
	f.startFrontEnd(tikvcompat.Config{RequestTimeout: time.Hour})
	f.killReplicas("a", 3)
	store, answers := f.connectStore(), make(chan error, 1000)
	for range cap(answers) {
		go func() {
			response, err := store.KvGet(f.ctx, &kvrpcpb.GetRequest{Key: []byte("a"), Version: math.MaxUint64})
			answers <- errors.New(fmt.Sprint(response, err))
		}()
		select {
		case answer := <-answers:
			f.requireError(answer, "no replica of the range has answered")
			return
		case <-time.After(10 * time.Millisecond):
		}
	}
	t.Fatalf("%d reads wait for a range without a replica: expected a refusal", cap(answers))
}

func TestTransactionBeyondTheLockMemoryFailsAndBlocksNoSmallWrite(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	setMemoryLimit := func(_ *testcluster.Node, config *node.Config) { config.MemoryLimit = 64 << 20 }
	f := newFixture(t, testcluster.Config{ConfigureNode: setMemoryLimit})
	store, startTS := f.connectStore(), f.getTimestamp()
	for index := 0; ; index++ {
		request := &kvrpcpb.PrewriteRequest{StartVersion: startTS, PrimaryLock: []byte("a"), LockTtl: longLockTTLMS, TxnSize: 10_000}
		for keyIndex := range 50 {
			request.Mutations = append(request.Mutations, &kvrpcpb.Mutation{Key: fmt.Appendf(nil, "k%d/%04000d", index, keyIndex)})
		}
		response, err := store.KvPrewrite(f.ctx, request)
		if f.requireSuccess(err); response.Size() > 0 {
			if len(response.Errors) == 0 || !strings.Contains(response.Errors[0].Abort, "--memory-limit") {
				t.Fatalf("prewrite %d gave %v: expected an error that names the cause and is not retried", index, response)
			}
			break
		}
	}
	f.requireSuccess(f.setValues("1", "small"))
}

func TestTimestampZeroIsRefused(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	f := newFixture(t, testcluster.Config{})
	_, err := f.tikv.GetSnapshot(0).Get(f.ctx, []byte("a"))
	f.requireError(err, "the timestamp is 0")
	response, err := f.connectStore().KvPrewrite(f.ctx,
		&kvrpcpb.PrewriteRequest{PrimaryLock: []byte("a"), Mutations: []*kvrpcpb.Mutation{{Key: []byte("a")}}})
	f.requireError(errors.New(fmt.Sprint(response, err)), "the timestamp is 0")
}

func TestSafePointIsAnsweredWithoutMeta(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	f := newClusterFixture(t, testcluster.Config{})
	f.startFrontEnd(tikvcompat.Config{})
	for _, member := range f.cluster.ListMetaMembers() {
		member.Kill()
	}
	_, err := pdpb.NewPDClient(f.connectFrontEnd()).GetGCSafePoint(f.ctx, &pdpb.GetGCSafePointRequest{})
	f.requireSuccess(err)
}
