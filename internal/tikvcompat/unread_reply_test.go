package tikvcompat

import (
	"context"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/test/bufconn"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
)

func TestClientThatNeverReadsLosesItsReadBudget(t *testing.T) {
	testtier.RequireIntegration(t)
	testcluster.RunSimulated(t, testcluster.Config{}, func(t *testing.T, cluster *testcluster.Cluster) {
		const valueSize = 3 << 20
		request := &kvrpcpb.GetRequest{Key: []byte("a"), Version: latestTimestamp}
		if _, err := cluster.MustNewClient(t).ExecuteBatch(t.Context(), client.SetValue(request.Key, make([]byte, valueSize))); err != nil {
			t.Fatal(err)
		}
		service, listener := startService(t, cluster, 10*time.Second), bufconn.Listen(1<<20)
		defer service.Cluster.Close()
		ctx, cancel := context.WithCancel(t.Context())
		var server sync.WaitGroup
		defer server.Wait()
		defer cancel()
		server.Go(func() { _ = Serve(ctx, listener, service.Config) })
		connection, err := grpc.NewClient("passthrough:front-end",
			grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithStaticStreamWindowSize(64<<10),
			grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) { return listener.DialContext(ctx) }))
		if err != nil {
			t.Fatal(err)
		}
		defer connection.Close()
		for range maxReadSize / valueSize {
			stream, err := connection.NewStream(ctx, &grpc.StreamDesc{ServerStreams: true}, "/tikvpb.Tikv/KvGet")
			if err != nil || stream.SendMsg(request) != nil {
				t.Fatalf("send a read: %v", err)
			}
			time.Sleep(50 * time.Millisecond)
		}
		for _, expectedSize := range []int{0, valueSize} {
			if response, err := tikvpb.NewTikvClient(connection).KvGet(ctx, request); err != nil || len(response.Value) != expectedSize {
				t.Fatalf("the read gave the errors %v and %v: expected %d bytes", err, response.GetRegionError(), expectedSize)
			}
			time.Sleep(70 * time.Second)
		}
	})
}
