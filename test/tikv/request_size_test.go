package tikv

import (
	"strings"
	"testing"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"
	"google.golang.org/grpc"

	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
)

//nolint:staticcheck // The replacement of grpc.WithCompressor is global, so it would also affect the front end.
func TestRequestsOfEverySizeArriveIntact(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	f, key := newFixture(t, testcluster.Config{}), []byte("a")
	for _, compression := range []grpc.DialOption{grpc.EmptyDialOption{}, grpc.WithCompressor(grpc.NewGZIPCompressor())} {
		store := tikvpb.NewTikvClient(f.connectFrontEnd(compression))
		stream, err := store.BatchCommands(f.ctx)
		f.requireSuccess(err)
		for index, repeatCount := range []int{1, 2, 10_000, 10_001, 700_000, 700_001} {
			value, startTS := strings.Repeat("xyz", repeatCount), f.getTimestamp()
			prewrite := &kvrpcpb.PrewriteRequest{
				StartVersion: startTS, PrimaryLock: key, LockTtl: longLockTTLMS, Mutations: []*kvrpcpb.Mutation{{Key: key, Value: []byte(value)}},
			}
			if index%2 == 0 {
				_, err = store.KvPrewrite(f.ctx, prewrite)
			} else {
				f.requireSuccess(stream.Send(&tikvpb.BatchCommandsRequest{RequestIds: []uint64{1}, Requests: []*tikvpb.BatchCommandsRequest_Request{
					{Cmd: &tikvpb.BatchCommandsRequest_Request_Prewrite{Prewrite: prewrite}},
				}}))
				_, err = stream.Recv()
			}
			f.requireSuccess(err)
			_, err = store.KvCommit(f.ctx, &kvrpcpb.CommitRequest{StartVersion: startTS, CommitVersion: f.getTimestamp(), Keys: [][]byte{key}})
			f.requireSuccess(err)
			f.requireRows(f.getTimestamp(), "a="+value)
		}
	}
}
