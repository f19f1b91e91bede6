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
	"github.com/perkv/perkv/internal/testutil/knownbug"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
)

// maxRefusalCount is the number of successive refusals of a span after which a DeleteRange may keep newer rows.
const maxRefusalCount = 8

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
		for refusalCount := 1; refusalCount <= maxRefusalCount; refusalCount++ {
			reloadedEpoch := loadEpoch()
			f.requireSuccess(f.setValues("1", "b", "c", "e", "y"))
			_, err := f.native.ExecuteBatch(f.ctx, client.RequireKey([]byte("x"))) // A lock record is not a write.
			f.requireSuccess(err)
			deleteRange(reloadedEpoch, refusalCount < maxRefusalCount)
		}
		f.requireRows(f.getTimestamp(), "b=1 c=1 e=1 y=1")
	}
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

// deleteAfterAbandonedCall sends the requests of a call that is refused refusalCount times, reloads its region and ends.
// It then writes a row, and returns an error if a call that starts with the cached epoch succeeds and keeps it.
func deleteAfterAbandonedCall(t *testing.T, refusalCount int) (violation error) {
	f := newFixture(t, testcluster.Config{})
	store, driver := f.connectStore(), pdpb.NewPDClient(f.connectFrontEnd())
	for requestIndex := 0; ; requestIndex++ {
		cached, err := driver.GetRegion(f.ctx, &pdpb.GetRegionRequest{})
		if f.requireSuccess(err); requestIndex <= refusalCount {
			f.requireSuccess(f.setValues("before-call", "a"))
		}
		response, err := store.KvDeleteRange(f.ctx, &kvrpcpb.DeleteRangeRequest{Context: &kvrpcpb.Context{RegionEpoch: cached.Region.RegionEpoch}})
		if f.requireSuccess(err); response.RegionError.GetEpochNotMatch() != nil && requestIndex <= refusalCount {
			continue
		}
		if requestIndex < refusalCount || response.Size() > 0 {
			t.Fatalf("request %d gave %v: expected %d refusals before a success", requestIndex, response, refusalCount)
		}
		rows, err := scanRows(f.tikv.GetSnapshot(f.getTimestamp()), "a", "b", false)
		if f.requireSuccess(err); len(rows) > 0 {
			return fmt.Errorf("the second call succeeded and kept %v: expected no row", rows)
		}
		return nil
	}
}

func TestDeleteRangeWithTheEpochOfAnAbandonedCallDeletesEveryRow(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	for _, refusalCount := range []int{1, maxRefusalCount - 1} {
		if violation := deleteAfterAbandonedCall(t, refusalCount); violation != nil {
			t.Errorf("after %d refusals, %v", refusalCount, violation)
		}
	}
}

func TestDeleteRangeWithTheEpochOfAStarvedCallDeletesEveryRow(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	knownbug.ExpectFailure(t, "a DeleteRange with a cached epoch is taken for the last retry of an abandoned call",
		deleteAfterAbandonedCall(t, maxRefusalCount))
}
