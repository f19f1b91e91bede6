package transport_test

import (
	"context"
	"errors"
	"io"
	"net"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/perkv/perkv/internal/testutil/testtier"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const validHello = transport.Magic + "\x03\x00\x00\x00\x07\x00\x00\x00\x00\x00\x00\x00"

// dialRaw connects to the server and writes data.
func (f *fixture) dialRaw(t *testing.T, data string) net.Conn {
	connection, err := f.network.GetHost("client").Dial(t.Context(), serverAddress)
	requireNoError(t, err)
	t.Cleanup(func() { connection.Close() })
	_, err = connection.Write([]byte(data))
	requireNoError(t, err)
	return connection
}

func TestMessageSizeLimit(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		largest := strings.Repeat("a", transport.MaxMessageSize)
		requireNoError(t, callEcho(t, f.peer, largest, 0))
		requireCode(t, callEcho(t, f.peer, largest+"a", 0), pb.Code_CODE_TOO_LARGE, "16 MiB")
		requireCode(t, f.peer.Send(methodMessage, &rawMessage{[]byte(largest + "a")}), pb.Code_CODE_TOO_LARGE, "16 MiB")
		serveOversized := func(_ context.Context, _, response *rawMessage) error {
			response.data = []byte(largest + "a")
			return nil
		}
		transport.Handle(f.server, methodEcho, rawHandler{Serve: serveOversized})
		requireCode(t, callEcho(t, f.peer, "", 0), pb.Code_CODE_TOO_LARGE, "16 MiB")
	})
}

func TestSendQueueIsBounded(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.network.IsolateHost("server")
		message := &rawMessage{make([]byte, transport.MaxSendQueueBytes/8-transport.FrameHeaderSize)}
		for range 8 {
			requireNoError(t, f.peer.Send(methodMessage, message))
		}
		requireCode(t, f.peer.Send(methodMessage, message), pb.Code_CODE_NOT_SENT, "queue is full")
	})
}

func TestOverloadRefusesNewWorkButNotCommits(t *testing.T) {
	for _, budget := range []struct{ handlerCount, requestBytes int }{{2, 100}, {100, 2}} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			f.server.SetHandlerBudget(budget.handlerCount, budget.requestBytes)
			transport.Handle(f.server, transport.MethodCommit, rawHandler{Serve: serveEcho})
			startCall(f.peer, methodBlock, []byte("a"))
			startCall(f.peer, methodBlock, []byte("b"))
			requireCode(t, callEcho(t, f.peer, "c", 0), pb.Code_CODE_OVERLOADED, "overloaded")
			requireNoError(t, <-startCall(f.peer, transport.MethodCommit, []byte("d")))

			f.network.ResetConnections("client", "server") // This cancels the handlers and so returns their budget.
			synctest.Wait()
			requireNoError(t, callEcho(t, f.peer, "e", 0))
		})
	}
}

func TestCallerThatDoesNotReadIsBoundedAndDisconnected(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const requestCount = 100_000
		responders := make(chan transport.Responder, requestCount)
		response := &rawMessage{make([]byte, 8<<20)}
		transport.Handle(f.server, transport.MethodScan, rawHandler{
			ServeInline: func(_ *rawMessage, responder transport.Responder) bool {
				responder.Reply(response, nil)
				responders <- responder
				return true
			},
		})
		header := transport.FrameHeader{Kind: transport.FrameRequest, Method: transport.MethodScan}
		f.dialRaw(t, validHello+strings.Repeat(string(transport.EncodeFrame(header)), requestCount))
		synctest.Wait()
		first := <-responders
		size := first.GetQueueSize()
		if size > transport.MaxReplyQueueBytes+1<<20 || len(responders) > requestCount/10 {
			t.Fatalf("%d bytes queued after %d requests: expected the server to stop reading", size, len(responders))
		}
		requireNoError(t, callEcho(t, f.peer, "a", 0))
		start := time.Now()
		<-first.GetContext().Done()
		requireElapsed(t, start, 30*time.Second, time.Minute)
	})
}

func TestCallersThatDoNotReadShareOneBound(t *testing.T) {
	testtier.RequireIntegration(t)
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const connectionCount, requestCount = 8, 11 // Each connection stays below its own bound.
		responders := make(chan transport.Responder, connectionCount*requestCount)
		response := &rawMessage{make([]byte, 8<<20)}
		transport.Handle(f.server, transport.MethodScan, rawHandler{
			ServeInline: func(_ *rawMessage, responder transport.Responder) bool {
				responders <- responder
				return true
			},
		})
		header := transport.FrameHeader{Kind: transport.FrameRequest, Method: transport.MethodScan}
		totalSize := 0
		for range connectionCount {
			f.dialRaw(t, validHello+strings.Repeat(string(transport.EncodeFrame(header)), requestCount))
			var responder transport.Responder
			for range requestCount {
				responder = <-responders
				responder.Reply(response, nil)
			}
			totalSize += responder.GetQueueSize()
		}
		if limit := 2 * (4 << 30) / 16; totalSize > limit {
			t.Fatalf("%d bytes are queued: expected at most %d, an eighth of the default memory limit", totalSize, limit)
		}
		requireNoError(t, callEcho(t, f.peer, strings.Repeat("a", 1<<20), 0))
	})
}

func TestBadInputClosesOnlyItsConnection(t *testing.T) {
	padding := strings.Repeat("\x00", 9)
	for name, input := range map[string]string{
		"no handshake":       "PR",
		"other protocol":     "GET / HTTP/1.1\r\n\r\n",
		"unknown kind":       validHello + "\x00\x00\x00\x00\x63" + padding,
		"oversized frame":    validHello + "\xff\xff\xff\xff\x01" + padding,
		"ping with payload":  validHello + "\x01\x00\x00\x00\x05" + padding + "a",
		"reply from caller":  validHello + "\x00\x00\x00\x00\x02" + padding,
		"rejected by server": validHello + "\x00\x00\x00\x00\x04\x80" + padding[1:],
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				f.server.HandleMessage(methodMessage, func([]byte) error { return errors.New("rejected") })
				pending := startCall(f.peer, methodBlock, nil)
				connection := f.dialRaw(t, input)
				requireNoError(t, connection.SetReadDeadline(time.Now().Add(10*time.Second)))
				_, err := io.ReadAll(connection)
				requireNoError(t, err)
				requireNoError(t, callEcho(t, f.peer, "a", 0))
				if len(pending) != 0 {
					t.Fatalf("a call on another connection ended: %v", <-pending)
				}
			})
		})
	}
}

func TestUndecodableRequestIsInvalidArgument(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		transport.Handle(f.server, methodEcho, transport.Handler[pb.Hold, rawMessage]{})
		requireCode(t, callEcho(t, f.peer, "\xff", 0), pb.Code_CODE_INVALID_ARGUMENT, "decode request")
	})
}
