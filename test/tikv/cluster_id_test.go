package tikv

import (
	"errors"
	"fmt"
	"testing"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/pdpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
)

func TestRequestsOfAnotherClusterAreRefused(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	f := newFixture(t, testcluster.Config{})
	f.requireSuccess(f.setValues("1", "b"))
	m := f.prewriteKeys(longLockTTLMS, "1", "a")
	ctx, store, timestamp, keys := f.ctx, m.store, f.getTimestamp(), convertKeys("a")
	foreign := &kvrpcpb.Context{ClusterId: f.tikv.GetClusterID() + 1}
	requireRefusal := func(response any, err error) {
		t.Helper()
		f.requireError(errors.New(fmt.Sprint(response, err)), "this front end serves cluster_id")
	}
	requireRefusal(store.KvGet(ctx, &kvrpcpb.GetRequest{Context: foreign, Key: []byte("b"), Version: timestamp}))
	requireRefusal(store.KvBatchGet(ctx, &kvrpcpb.BatchGetRequest{Context: foreign, Keys: keys, Version: timestamp}))
	requireRefusal(store.KvScan(ctx, &kvrpcpb.ScanRequest{Context: foreign, Limit: 1, Version: timestamp}))
	requireRefusal(store.KvDeleteRange(ctx, &kvrpcpb.DeleteRangeRequest{Context: foreign}))
	requireRefusal(store.SplitRegion(ctx, &kvrpcpb.SplitRegionRequest{Context: foreign, SplitKeys: keys}))
	requireRefusal(store.KvPrewrite(ctx, &kvrpcpb.PrewriteRequest{
		Context: foreign, StartVersion: timestamp, PrimaryLock: []byte("c"), Mutations: []*kvrpcpb.Mutation{{Key: []byte("c")}},
	}))
	requireRefusal(store.KvBatchRollback(ctx,
		&kvrpcpb.BatchRollbackRequest{Context: foreign, StartVersion: m.startTS, Keys: keys}))
	requireRefusal(store.KvTxnHeartBeat(ctx,
		&kvrpcpb.TxnHeartBeatRequest{Context: foreign, StartVersion: m.startTS, PrimaryLock: m.primaryKey}))
	requireRefusal(store.KvCheckTxnStatus(ctx,
		&kvrpcpb.CheckTxnStatusRequest{Context: foreign, LockTs: m.startTS, PrimaryKey: m.primaryKey}))
	commit := &kvrpcpb.CommitRequest{Context: foreign, StartVersion: m.startTS, CommitVersion: timestamp, Keys: keys}
	if response, err := store.KvCommit(ctx, commit); status.Code(err) != codes.Unavailable {
		t.Fatalf("the commit gave %v, error %v: expected the code Unavailable", response, err)
	}

	driver, header := pdpb.NewPDClient(f.connectFrontEnd()), &pdpb.RequestHeader{ClusterId: foreign.ClusterId}
	requireRefusal(driver.GetRegion(ctx, &pdpb.GetRegionRequest{Header: header}))
	requireRefusal(driver.GetGCSafePoint(ctx, &pdpb.GetGCSafePointRequest{Header: header}))
	queries, err := driver.QueryRegion(ctx)
	f.requireSuccess(err)
	f.requireSuccess(queries.Send(&pdpb.QueryRegionRequest{Header: header}))
	requireRefusal(queries.Recv())

	f.requireRows(f.getTimestamp(), "b=1")
	f.requireSuccess(m.commitKeys(f.getTimestamp(), "a"))
}
