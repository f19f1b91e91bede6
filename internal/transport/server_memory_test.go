package transport_test

import (
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/perkv/perkv/internal/admission"
	"github.com/perkv/perkv/internal/transport"
)

func TestIdleConnectionsShareOneBoundOnTheirBuffers(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const address, memoryLimit, connectionCount, messageSize = "server:2", 64 << 20, 64, 200 << 10
		server := startServer(t, transport.ServerConfig{Network: f.network.GetHost("server"), Address: address, MemoryLimit: memoryLimit})
		responders := make(chan transport.Responder, 2*connectionCount)
		transport.Handle(server, transport.MethodScan, rawHandler{
			ServeInline: func(request *rawMessage, responder transport.Responder) bool {
				responder.Reply(request, nil)
				responders <- responder
				return true
			},
		})
		var pools []*transport.Pool
		for index := range connectionCount {
			pool := startPool(t, transport.PoolConfig{Network: f.network.GetHost(fmt.Sprint("client", index))})
			for range 2 { // Each fills one of the two write buffers.
				requireNoError(t, <-startCall(pool.GetPeer(address, transport.LaneRequest), transport.MethodScan, make([]byte, messageSize)))
			}
			pools = append(pools, pool)
		}
		synctest.Wait()
		retainedSize := 0
		for range connectionCount {
			<-responders
			retainedSize += (<-responders).GetRetainedSize()
		}
		if limit := admission.GetMemoryShares(memoryLimit).ConnectionBuffers; retainedSize == 0 || int64(retainedSize) > limit {
			t.Errorf("retained_size=%d: expected 1 to %d", retainedSize, limit)
		}
		for _, pool := range pools {
			pool.Close()
		}
		if server.Close(); server.GetChargedBufferSize() != 0 {
			t.Errorf("charged_size=%d after the connections have closed: expected 0", server.GetChargedBufferSize())
		}
	})
}
