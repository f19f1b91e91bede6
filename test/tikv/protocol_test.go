package tikv

import (
	"context"
	"errors"
	"math"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/meta_storagepb"
	"github.com/pingcap/kvproto/pkg/pdpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"
	tikverr "github.com/tikv/client-go/v2/error"
	"github.com/tikv/client-go/v2/tikvrpc"
	"github.com/tikv/client-go/v2/tikvrpc/interceptor"
	"github.com/tikv/client-go/v2/txnkv"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
	"github.com/perkv/perkv/internal/tikvcompat"
)

const longLockTTLMS = 100_000

func (f *fixture) connectFrontEnd(options ...grpc.DialOption) *grpc.ClientConn {
	options = append([]grpc.DialOption{grpc.WithTransportCredentials(insecure.NewCredentials())}, options...)
	connection, err := grpc.NewClient(f.address, options...)
	f.requireSuccess(err)
	f.Cleanup(func() { connection.Close() })
	return connection
}

func (f *fixture) connectStore(options ...grpc.DialOption) tikvpb.TikvClient {
	return tikvpb.NewTikvClient(f.connectFrontEnd(options...))
}

func getKeyError(response interface{ GetError() *kvrpcpb.KeyError }, err error) error {
	if err == nil && response.GetError() != nil {
		return errors.New(response.GetError().String())
	}
	return err
}

// manualTransaction sends the steps of two-phase commit as unary calls.
type manualTransaction struct {
	*fixture
	store      tikvpb.TikvClient
	startTS    uint64
	primaryKey []byte
}

// prewriteKeys sets keys to value. The first is the primary.
func (f *fixture) prewriteKeys(ttlMS uint64, value string, keys ...string) *manualTransaction {
	f.Helper()
	m := &manualTransaction{f, f.connectStore(), f.getTimestamp(), []byte(keys[0])}
	request := &kvrpcpb.PrewriteRequest{StartVersion: m.startTS, PrimaryLock: m.primaryKey, LockTtl: ttlMS}
	for _, key := range keys {
		request.Mutations = append(request.Mutations, &kvrpcpb.Mutation{Key: []byte(key), Value: []byte(value)})
	}
	if response, err := m.store.KvPrewrite(f.ctx, request); err != nil || response.Size() != 0 {
		f.Fatalf("prewrite gave %v, error %v: expected success", response, err)
	}
	return m
}

func (m *manualTransaction) commitKeys(commitTS uint64, keys ...string) error {
	request := &kvrpcpb.CommitRequest{StartVersion: m.startTS, CommitVersion: commitTS, Keys: convertKeys(keys...)}
	return getKeyError(m.store.KvCommit(m.ctx, request))
}

func (m *manualTransaction) rollBackKeys(keys ...string) error {
	request := &kvrpcpb.BatchRollbackRequest{StartVersion: m.startTS, Keys: convertKeys(keys...)}
	return getKeyError(m.store.KvBatchRollback(m.ctx, request))
}

func TestSecondariesFollowTheirPrimary(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	f := newFixture(t, testcluster.Config{}, "m")
	committed := f.prewriteKeys(longLockTTLMS, "1", "a", "b", "x", "y", "z")
	commitTS := f.getTimestamp()
	f.requireError(committed.commitKeys(commitTS, "z"), "commit the primary first")
	f.requireSuccess(committed.commitKeys(commitTS, "b", "a")) // The primary need not be listed first.
	f.requireError(committed.rollBackKeys("x"), "transaction is committed")
	resolution := &kvrpcpb.ResolveLockRequest{StartVersion: committed.startTS, Keys: convertKeys("y")} // A rollback.
	f.requireSuccess(getKeyError(committed.store.KvResolveLock(f.ctx, resolution)))
	f.requireSuccess(committed.commitKeys(f.getTimestamp(), "z")) // The primary's timestamp prevails.
	f.requireRows(commitTS-1, "")
	f.requireRows(commitTS, "a=1 b=1 x=1 y=1 z=1")

	aborted := f.prewriteKeys(longLockTTLMS, "2", "a", "z")
	f.requireSuccess(aborted.rollBackKeys("z"))
	f.requireError(aborted.commitKeys(f.getTimestamp(), "a"), "TxnLockNotFound")
	f.requireRows(f.getTimestamp(), "a=1 b=1 x=1 y=1 z=1")
}

func TestFutureTimestampsAreRefused(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	f := newFixture(t, testcluster.Config{})
	transaction := f.prewriteKeys(longLockTTLMS, "1", "a")
	futureTS := f.getTimestamp() + 3600_000<<18
	prewrite, err := transaction.store.KvPrewrite(f.ctx, &kvrpcpb.PrewriteRequest{
		StartVersion: futureTS, PrimaryLock: []byte("b"), Mutations: []*kvrpcpb.Mutation{{Key: []byte("b")}},
	})
	f.requireSuccess(err)
	for _, err := range []error{
		errors.New(prewrite.String()), transaction.commitKeys(futureTS, "a"), transaction.commitKeys(math.MaxUint64, "a"),
		getKeyError(transaction.store.KvGet(f.ctx, &kvrpcpb.GetRequest{Key: []byte("a"), Version: futureTS})),
		getKeyError(transaction.store.KvScan(f.ctx, &kvrpcpb.ScanRequest{Limit: 1, Version: futureTS})),
	} {
		f.requireError(err, "ahead of the oracle")
	}
	f.requireError(transaction.commitKeys(0, "a"), "expected a key and commit_ts > start_ts")
	f.requireSuccess(transaction.commitKeys(f.getTimestamp(), "a"))
}

func TestOrphanedLocksStallNoReaderAndExpire(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	f := newFixture(t, testcluster.Config{}, "m")
	live := f.prewriteKeys(longLockTTLMS, "live", "a", "z")
	if _, err := f.tikv.GetSnapshot(math.MaxUint64).Get(f.ctx, []byte("z")); !tikverr.IsErrNotFound(err) {
		t.Fatalf("a read of a locked key gave %v: expected ErrNotExist", err)
	}
	if err := f.beginTransaction("writer", "z").Commit(f.ctx); !tikverr.IsErrWriteConflict(err) {
		t.Fatalf("a write of a locked key gave %v: expected ErrWriteConflict", err)
	}
	heartbeat := &kvrpcpb.TxnHeartBeatRequest{
		StartVersion: live.startTS, PrimaryLock: live.primaryKey, AdviseLockTtl: 1000,
	}
	f.requireSuccess(getKeyError(live.store.KvTxnHeartBeat(f.ctx, heartbeat)))
	if state, err := f.tikv.GetLockResolver().GetTxnStatus(live.startTS, f.getTimestamp(), live.primaryKey); err != nil ||
		state.TTL() == 0 {
		t.Fatalf("got status %+v, error %v: expected a live transaction", state, err)
	}
	f.requireSuccess(live.commitKeys(f.getTimestamp(), "a", "z"))
	f.requireError(getKeyError(live.store.KvTxnHeartBeat(f.ctx, heartbeat)), "txn_not_found")

	orphan := f.prewriteKeys(1, "orphan", "a", "z")
	f.requireSuccess(retry.WaitUntil(f.ctx, func() error { return f.beginTransaction("writer", "z").Commit(f.ctx) }))
	f.requireError(orphan.commitKeys(f.getTimestamp(), "a", "z"), "TxnLockNotFound")
	f.requireRows(f.getTimestamp(), "a=live z=writer")
}

// interceptCommits calls beforeCommit before transaction sends each commit request.
func interceptCommits(transaction *txnkv.KVTxn, beforeCommit func(*kvrpcpb.CommitRequest)) {
	transaction.SetRPCInterceptor(interceptor.NewRPCInterceptor("test",
		func(next interceptor.RPCInterceptorFunc) interceptor.RPCInterceptorFunc {
			return func(target string, request *tikvrpc.Request) (*tikvrpc.Response, error) {
				if request.Type == tikvrpc.CmdCommit {
					beforeCommit(request.Commit())
				}
				return next(target, request)
			}
		}))
}

func TestClientReplacesInvalidatedCommitTimestamp(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	f := newFixture(t, testcluster.Config{}, "m")
	transaction, readTS := f.beginTransaction("1", "a", "z"), uint64(0)
	interceptCommits(transaction, func(*kvrpcpb.CommitRequest) {
		if readTS == 0 { // This reader pushes the lock past the commit timestamp that the client has fetched.
			readTS = f.getTimestamp()
			f.requireRows(readTS, "")
		}
	})
	f.requireSuccess(transaction.Commit(f.ctx))
	if readTS == 0 || getCommitTS(transaction) <= readTS {
		t.Fatalf("the client reports commit_ts=%d: expected more than read_ts=%d", getCommitTS(transaction), readTS)
	}
	f.requireRows(getCommitTS(transaction)-1, "")
	f.requireRows(getCommitTS(transaction), "a=1 z=1")
}

func TestCommitWithoutMajorityIsUndetermined(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	f := newClusterFixture(t, testcluster.Config{})
	f.startFrontEnd(tikvcompat.Config{RequestTimeout: 500 * time.Millisecond})
	f.tikv = f.newClient()
	ctx, cancel := context.WithCancel(f.ctx)
	defer cancel()
	transaction, attemptCount := f.beginTransaction("1", "a"), 0
	var request *kvrpcpb.CommitRequest
	interceptCommits(transaction, func(next *kvrpcpb.CommitRequest) {
		if attemptCount++; attemptCount == 1 {
			for _, store := range f.cluster.ListStores() {
				store.HangSyncs()
			}
		} else { // Only a transport error or a region error makes the client send the request again.
			request = next
			cancel()
		}
	})
	if err := transaction.Commit(ctx); !tikverr.IsErrorUndetermined(err) {
		t.Fatalf("commit gave %v: expected ErrResultUndetermined", err)
	}
	if response, err := f.connectStore().KvCommit(f.ctx, request); status.Code(err) != codes.Unavailable {
		t.Fatalf("a unary commit gave %v, error %v: expected the code Unavailable", response, err)
	}
	for _, store := range f.cluster.ListStores() {
		store.ResumeSyncs()
	}
	commitTS, err := f.waitForOutcome(transaction.StartTS(), []byte("a"))
	f.requireSuccess(err)
	f.requireRows(f.getTimestamp(), map[bool]string{true: "a=1"}[commitTS != 0])
}

// The pinned client makes these calls rarely, or never. Newer ones need them to start.
func TestDiscoveryCallsDescribeOneRegionAtTheDialedAddress(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	f := newFixture(t, testcluster.Config{})
	const dialedAddress = "localhost:2379" // Only a header: the connection goes to f.address.
	connection := f.connectFrontEnd(grpc.WithAuthority(dialedAddress))
	members, err := etcdserverpb.NewClusterClient(connection).MemberList(f.ctx, &etcdserverpb.MemberListRequest{})
	if err != nil || members.Members[0].ClientURLs[0] != "http://"+dialedAddress {
		t.Fatalf("MemberList gave %v, error %v: expected %s", members, err, dialedAddress)
	}
	_, err = meta_storagepb.NewMetaStorageClient(connection).Get(f.ctx, &meta_storagepb.GetRequest{Key: []byte("k")})
	f.requireSuccess(err)
	_, err = etcdserverpb.NewKVClient(connection).Put(f.ctx, &etcdserverpb.PutRequest{Key: []byte("k")})
	f.requireError(err, "does not support etcd writes")

	driver := pdpb.NewPDClient(connection)
	queries, err := driver.QueryRegion(f.ctx)
	f.requireSuccess(err)
	f.requireSuccess(queries.Send(&pdpb.QueryRegionRequest{Keys: convertKeys("a", "z")}))
	answer, err := queries.Recv()
	if err != nil || len(answer.KeyIdMap) != 2 || answer.RegionsById[answer.KeyIdMap[1]].GetLeader() == nil {
		t.Fatalf("QueryRegion gave %v, error %v: expected a region with a leader for each key", answer, err)
	}
	timestamps, err := driver.Tso(f.ctx)
	f.requireSuccess(err)
	header := &pdpb.RequestHeader{ClusterId: answer.Header.ClusterId + 1}
	f.requireSuccess(timestamps.Send(&pdpb.TsoRequest{Header: header, Count: 1}))
	_, err = timestamps.Recv()
	f.requireError(err, "this front end serves cluster_id")
}
