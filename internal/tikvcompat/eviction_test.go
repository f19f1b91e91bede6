package tikvcompat

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/test/bufconn"

	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
	"github.com/perkv/perkv/internal/transport"
)

// commitOnStream sends a one-phase commit, whose response the store delays by twice minEvictionAge, and then readCount reads with the
// same delay. It returns the error of the stream.
func commitOnStream(t *testing.T, readCount int) (streamErr error) {
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		service, listener := startService(s.T, s.Cluster, 10*time.Second), bufconn.Listen(1<<20)
		service.Logger = slog.New(slog.DiscardHandler)
		defer service.Cluster.Close()
		ctx, cancel := context.WithCancel(s.Context)
		var server sync.WaitGroup
		defer server.Wait()
		defer cancel()
		server.Go(func() { _ = Serve(ctx, listener, service.Config) })
		connection, err := grpc.NewClient("passthrough:front-end", grpc.WithTransportCredentials(insecure.NewCredentials()),
			grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) { return listener.DialContext(ctx) }))
		s.Require(err)
		defer connection.Close()
		stream, err := tikvpb.NewTikvClient(connection).BatchCommands(ctx)
		s.Require(err)

		s.SetValues("old", "b")
		startTS := s.GetTimestamp()
		s.Network.SetFilter(func(_, to string, frame simnet.FrameInfo) simnet.Action {
			if to == "front-end" && (frame.IsStep(transport.MethodCommit) || frame.Method == transport.MethodGet) {
				return simnet.Action{Delay: 2 * minEvictionAge}
			}
			return simnet.Action{}
		})
		const commitID = 0
		message := &tikvpb.BatchCommandsRequest{RequestIds: []uint64{commitID}, Requests: []*commandRequest{{
			Cmd: &tikvpb.BatchCommandsRequest_Request_Prewrite{Prewrite: &kvrpcpb.PrewriteRequest{
				StartVersion: startTS, PrimaryLock: []byte("a"), LockTtl: 3000, TryOnePc: true,
				Mutations: []*kvrpcpb.Mutation{{Key: []byte("a"), Value: []byte("new")}},
			}},
		}}}
		s.Require(stream.Send(message))
		s.ExpectValues("new", "a")
		time.Sleep(minEvictionAge / 5)
		message = &tikvpb.BatchCommandsRequest{}
		for index := range readCount {
			message.RequestIds = append(message.RequestIds, uint64(index+1))
			message.Requests = append(message.Requests,
				&commandRequest{Cmd: &tikvpb.BatchCommandsRequest_Request_Get{Get: &kvrpcpb.GetRequest{Key: []byte("b"), Version: startTS}}})
		}
		s.Require(stream.Send(message))
		for {
			responses, err := stream.Recv()
			if err != nil {
				streamErr = fmt.Errorf("the stream failed with read_count=%d: %w", readCount, err)
				return
			}
			for index, id := range responses.RequestIds {
				if id == commitID {
					if response := responses.Responses[index].GetPrewrite(); response.OnePcCommitTs == 0 {
						s.T.Fatalf("the prewrite returned {%v}: expected a commit timestamp", response)
					}
					return
				}
			}
		}
	})
	return streamErr
}

func TestFullStreamAnswersAOnePhaseCommit(t *testing.T) {
	testtier.RequireIntegration(t)
	if err := commitOnStream(t, 1); err != nil {
		t.Fatal(err)
	}
	if err := commitOnStream(t, maxPendingSize/commandOverhead); err != nil {
		t.Fatal(err)
	}
}
