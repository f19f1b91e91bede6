package transport_test

import (
	"context"
	"fmt"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/transport"
)

const benchmarkPayloadBytes = 100

// startCPUMeasurement returns a function that reports the CPU time of the process, which is both client and server.
func startCPUMeasurement(b *testing.B) (report func()) {
	readCPU := func() int64 {
		var usage syscall.Rusage
		requireNoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return usage.Utime.Nano() + usage.Stime.Nano()
	}
	start := readCPU()
	b.ReportAllocs()
	b.ResetTimer()
	return func() { b.ReportMetric(float64(readCPU()-start)/float64(b.N), "cpu-ns/op") }
}

func startBenchmarkPeer(b *testing.B, handlerKind string) *transport.Peer {
	server := startServer(b, transport.ServerConfig{Address: "127.0.0.1:0"})
	pool := startPool(b, transport.PoolConfig{})
	switch handlerKind {
	case "inline":
		transport.Handle(server, methodEcho, rawHandler{
			ServeInline: func(request *rawMessage, responder transport.Responder) bool {
				responder.Reply(request, nil)
				return true
			},
		})
	case "local":
		pool.SetLocalServer(server.GetAddress(), server)
	}
	return pool.GetPeer(server.GetAddress(), transport.LaneRequest)
}

// BenchmarkCall measures an echo over loopback TCP, with callers that each wait for their reply.
func BenchmarkCall(b *testing.B) {
	for _, handlerKind := range []string{"inline", "blocking", "local"} {
		for _, callerCount := range []int{1, 16, 512} {
			b.Run(fmt.Sprintf("%s/callers=%d", handlerKind, callerCount), func(b *testing.B) {
				peer := startBenchmarkPeer(b, handlerKind)
				defer startCPUMeasurement(b)()
				var callers sync.WaitGroup
				for caller := range callerCount {
					callers.Go(func() {
						request, response := &rawMessage{make([]byte, benchmarkPayloadBytes)}, &rawMessage{}
						for index := caller; index < b.N; index += callerCount {
							err := peer.Call(context.Background(), methodEcho, request, response, time.Minute)
							if err != nil || len(response.data) != benchmarkPayloadBytes {
								b.Errorf("reply of %d bytes, error %v", len(response.data), err)
								return
							}
						}
					})
				}
				callers.Wait()
			})
		}
	}
}

// BenchmarkSend measures one-way messages. A call after each window limits the bytes in transit.
func BenchmarkSend(b *testing.B) {
	const windowSize = 4096
	peer, message := startBenchmarkPeer(b, "inline"), &rawMessage{make([]byte, benchmarkPayloadBytes)}
	defer startCPUMeasurement(b)()
	for index := range b.N {
		if err := peer.Send(methodMessage, message); err != nil {
			b.Fatal(err)
		}
		if index%windowSize == 0 || index == b.N-1 {
			requireNoError(b, callEcho(b, peer, "", 0))
		}
	}
}
