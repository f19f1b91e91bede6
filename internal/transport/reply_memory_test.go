package transport_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/transport"
)

func TestLargeReplyGetsMemoryBesideAnOverloadOfSmallerOnes(t *testing.T) {
	for _, connectionCount := range []int{1, 100} { // They exhaust the memory of a connection, and that of the server.
		runWithFixture(t, func(t *testing.T, f *fixture) {
			const address, method, callCount, largeInterval = "server:2", transport.MethodScan, 8000, 7
			server := startServer(t, transport.ServerConfig{Network: f.network.GetHost("server"), Address: address, MemoryLimit: 256 << 20})
			transport.Handle(server, method, rawHandler{
				ServeWithMemory: func(ctx context.Context, request, _ *rawMessage, memory *transport.ReplyMemory) error {
					err := memory.Reserve(ctx, int(request.data[0])<<20)
					if err == nil {
						time.Sleep(time.Duration(50+request.data[1]) * time.Millisecond)
					}
					return err
				},
			})
			var peers []*transport.Peer
			for index := range connectionCount {
				pool := startPool(t, transport.PoolConfig{Network: f.network.GetHost(fmt.Sprint("client", index))})
				peers = append(peers, pool.GetPeer(address, transport.LaneRequest))
			}
			resultsBySize := map[byte][]<-chan error{}
			for index := range callCount {
				sizeMiB := byte(1)
				if index > callCount/2 && index%largeInterval == 0 {
					sizeMiB = 5
				}
				result := startCall(peers[index%connectionCount], method, []byte{sizeMiB, byte(index * 37 % 101)})
				if time.Sleep(time.Millisecond); index > callCount/2 {
					resultsBySize[sizeMiB] = append(resultsBySize[sizeMiB], result)
				}
			}
			successShares := map[byte]float64{}
			for sizeMiB, results := range resultsBySize {
				for _, result := range results {
					if <-result == nil {
						successShares[sizeMiB] += 1 / float64(len(results))
					}
				}
			}
			t.Logf("connection_count=%d success_shares=%v", connectionCount, successShares)
			if successShares[5] < successShares[1]/4 {
				t.Errorf("expected replies of 5 MiB to succeed at least a quarter as often as those of 1 MiB")
			}
		})
	}
}
