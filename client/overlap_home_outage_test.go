package client_test

import (
	"testing"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/testutil/knownbug"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testtier"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// The request is that of a client whose overlapping keys start in the range of "q". The batch has no key in that range.
func TestOutageOfAnOverlapHomeBlocksNoBatchOutsideItsRange(t *testing.T) {
	testtier.RequireIntegration(t)
	runWithSingleReplicas(t, func(f *fixture, healthyKey []byte) {
		homeStore := f.findLeader("q")
		f.cluster.Network.SetFilter(func(_, to string, frame simnet.FrameInfo) simnet.Action {
			if frame.Method == transport.MethodPrewrite && frame.IsReply() && to == homeStore.Name {
				f.cluster.Network.PauseHost(homeStore.Name)
			}
			return simnet.Action{}
		})
		request := &pb.ExecuteBatchRequest{
			BatchId: uint64(f.fetchTimestamp()), SharedHomeKey: []byte("p\x00perkv-shared-home-2"),
			Operations: []*pb.BatchOperation{{Kind: pb.OperationKind_OPERATION_KIND_ADD, Key: healthyKey, Delta: 1}},
		}
		if f.cluster.Admin.Router.CallKey(f.newDeadline(200*time.Millisecond), request.SharedHomeKey, transport.MethodExecuteBatch, request, new(pb.ExecuteBatchResponse)) == nil {
			f.Fatal("the home has responded: expected its store to be paused")
		}
		f.cluster.Network.SetFilter(nil)
		defer f.cluster.Network.ResumeHost(homeStore.Name)
		knownbug.ExpectFailure(f.T, "the home's range holds the commit record of the batch", func() error {
			_, err := f.observer.ExecuteBatch(f.newDeadline(3*time.Second), client.AddInt64(healthyKey, 1))
			return err
		})
	})
}
