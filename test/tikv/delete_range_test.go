package tikv

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"
	tikvclient "github.com/tikv/client-go/v2/tikv"
	"github.com/tikv/client-go/v2/tikvrpc"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
)

// deleteRangeRecorder keeps the last DeleteRange request that client-go sent.
type deleteRangeRecorder struct {
	tikvclient.Client
	request *kvrpcpb.DeleteRangeRequest
}

func (r *deleteRangeRecorder) SendRequest(
	ctx context.Context, address string, request *tikvrpc.Request, timeout time.Duration,
) (*tikvrpc.Response, error) {
	if request.Type == tikvrpc.CmdDeleteRange {
		options, deletion := request.Context, request.DeleteRange()
		r.request = &kvrpcpb.DeleteRangeRequest{Context: &options, StartKey: deletion.StartKey, EndKey: deletion.EndKey}
	}
	return r.Client.SendRequest(ctx, address, request, timeout)
}

// setValues waits for locks, with which a transaction would conflict.
func (f *fixture) setValues(value string, keys ...string) error {
	var operations []client.Operation
	for _, key := range keys {
		operations = append(operations, client.SetValue([]byte(key), []byte(value)))
	}
	_, err := f.native.ExecuteBatch(f.ctx, operations...)
	return err
}

func TestDelayedDeleteRangeKeepsLaterRows(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	f := newFixture(t, testcluster.Config{}, "m")
	recorder := &deleteRangeRecorder{Client: f.tikv.GetTiKVClient()}
	f.tikv.SetTiKVClient(recorder)
	f.requireSuccess(f.setValues("old", "a", "b", "x"))
	_, err := f.tikv.DeleteRange(f.ctx, []byte("a"), []byte("z"), 1)
	f.requireSuccess(errors.Join(err, f.setValues("new", "b", "c", "x")))
	for range 2 {
		_, err = f.connectStore().KvDeleteRange(f.ctx, recorder.request)
		f.requireSuccess(err)
		f.requireRows(f.getTimestamp(), "b=new c=new x=new")
	}
}

func TestDeleteRangeWithCachedEpochSucceedsOnlyAfterReload(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	f := newFixture(t, testcluster.Config{}, "m")
	store, driver := f.connectStore(), pdpb.NewPDClient(f.connectFrontEnd())
	loadEpoch := func() *metapb.RegionEpoch {
		response, err := driver.BatchScanRegions(f.ctx, &pdpb.BatchScanRegionsRequest{})
		f.requireSuccess(err)
		return response.Regions[0].Region.RegionEpoch
	}
	deleteRange := func(epoch *metapb.RegionEpoch, isRefusalExpected bool) {
		t.Helper()
		response, err := store.KvDeleteRange(f.ctx, &kvrpcpb.DeleteRangeRequest{Context: &kvrpcpb.Context{RegionEpoch: epoch}})
		if err != nil || response.Error != "" || (response.RegionError.GetEpochNotMatch() != nil) != isRefusalExpected {
			t.Fatalf("epoch %v gave %v, error %v: expected is_refused=%t", epoch, response, err, isRefusalExpected)
		}
	}
	for _, laterKey := range []string{"a", "new-key"} {
		f.requireSuccess(f.setValues("old", "a", "b", "c", "d", "x", "y"))
		cachedEpoch := loadEpoch()
		f.requireSuccess(f.setValues("before-call", laterKey))
		deleteRange(cachedEpoch, true)
		reloadedEpoch := loadEpoch()
		f.requireSuccess(f.setValues("1", "b", "c", "e", "y"))
		deleteRange(reloadedEpoch, true)
		reloadedEpoch = loadEpoch()
		_, err := f.native.ExecuteBatch(f.ctx, client.CompareValue([]byte("y"), []byte("1"))) // A lock record is not a write.
		f.requireSuccess(err)
		deleteRange(reloadedEpoch, false)
		f.requireRows(f.getTimestamp(), "")
	}
	f.requireSuccess(f.setValues("old", "a"))
	deleteRange(&metapb.RegionEpoch{ConfVer: 1, Version: 1}, true) // Earlier front ends had this constant epoch.
}

func TestDeleteRangeFinishesDuringSteadyWrites(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	f := newFixture(t, testcluster.Config{}, "m")
	ctx, cancel := context.WithCancel(f.ctx)
	var writer sync.WaitGroup
	defer writer.Wait()
	defer cancel()
	writer.Go(func() {
		for index := 0; ctx.Err() == nil; index++ {
			if err := f.setValues("new", "a/hot", fmt.Sprint("z/", index)); err != nil {
				t.Error(err)
				return
			}
		}
	})
	keys := make([]string, 500)
	for index := range keys {
		keys[index] = fmt.Sprint("old/", index)
	}
	for range 3 {
		f.requireSuccess(f.setValues("old", keys...))
		_, err := f.tikv.DeleteRange(f.ctx, nil, nil, 1)
		f.requireSuccess(err)
		rows, err := scanRows(f.tikv.GetSnapshot(f.getTimestamp()), "old/", "old0", false)
		if err != nil || len(rows) != 0 {
			t.Fatalf("%d old rows remain, error %v: expected 0", len(rows), err)
		}
	}
}

// Nothing in such a request shows that it was sent after the row was written.
func TestDeleteRangeWithoutEpochDeletesNothing(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	f := newFixture(t, testcluster.Config{})
	f.requireSuccess(f.setValues("new", "a"))
	response, err := f.connectStore().KvDeleteRange(f.ctx, &kvrpcpb.DeleteRangeRequest{})
	f.requireSuccess(err)
	f.requireRows(f.getTimestamp(), "a=new")
	f.requireError(errors.New(response.Error), "region_epoch")
}
