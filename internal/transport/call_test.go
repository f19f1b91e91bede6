package transport_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

func TestConcurrentCallsOverTCPReceiveTheirOwnReplies(t *testing.T) {
	server := startServer(t, transport.ServerConfig{Address: "127.0.0.1:0"})
	peer := startPool(t, transport.PoolConfig{}).GetPeer(server.GetAddress(), transport.LaneRequest)
	var callers sync.WaitGroup
	for caller := range 32 {
		callers.Go(func() {
			for index := range 100 {
				if err := callEcho(t, peer, strings.Repeat(fmt.Sprint(caller, index), index*index), 0); err != nil {
					t.Error(err)
				}
			}
		})
	}
	callers.Wait()
}

func TestHandlerErrorsKeepTheirFields(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		transport.Handle(f.server, methodEcho, rawHandler{Serve: func(context.Context, *rawMessage, *rawMessage) error {
			return fmt.Errorf("wrapped: %w", &pb.Error{Code: pb.Code_CODE_KEY_LOCKED, Timestamp: 9})
		}})
		err := callEcho(t, f.peer, "a", 0)
		requireCode(t, err, pb.Code_CODE_KEY_LOCKED, "")
		if coded, _ := errors.AsType[*pb.Error](err); coded.Timestamp != 9 {
			t.Fatalf("timestamp is %d: expected 9", coded.Timestamp)
		}
		requireCode(t, callMethod(t.Context(), f.peer, transport.MethodScan), pb.Code_CODE_UNAVAILABLE, "method 2")
	})
}

func TestInlineHandlerRepliesOrPassesToServe(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		transport.Handle(f.server, methodEcho, rawHandler{
			Serve: serveEcho,
			ServeInline: func(request *rawMessage, responder transport.Responder) bool {
				isInline := string(request.data) == "inline"
				if isInline {
					go responder.Reply(nil, &pb.Error{Code: pb.Code_CODE_NOT_FOUND})
				}
				return isInline
			},
		})
		requireCode(t, callEcho(t, f.peer, "inline", 0), pb.Code_CODE_NOT_FOUND, "")
		requireNoError(t, callEcho(t, f.peer, "blocking", 0))
	})
}

func TestCallEndsByTimeoutContextOrClose(t *testing.T) {
	for _, isLocal := range []bool{false, true} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			if isLocal {
				f.pool.SetLocalServer(serverAddress, f.server)
				f.network.IsolateHost("server")
			}
			requireNoError(t, callEcho(t, f.peer, "a", time.Second))

			start := time.Now()
			err := f.peer.Call(t.Context(), methodBlock, &rawMessage{}, &rawMessage{}, 5*time.Second)
			requireCode(t, err, pb.Code_CODE_OUTCOME_UNKNOWN, "timeout of 5s")
			requireElapsed(t, start, 5*time.Second, 5*time.Second+50*time.Millisecond)

			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			if err := callMethod(ctx, f.peer, methodBlock); !errors.Is(err, context.DeadlineExceeded) {
				t.Fatalf("error is %v: expected the context's error", err)
			}

			time.AfterFunc(time.Second, f.server.Close)
			requireCode(t, callMethod(t.Context(), f.peer, methodBlock), pb.Code_CODE_OUTCOME_UNKNOWN, "")
			time.Sleep(time.Second) // The call above ends when Close begins, and the connection only when it returns.
			requireCode(t, callEcho(t, f.peer, "a", 0), pb.Code_CODE_NOT_SENT, "")
		})
	}
}

func TestPoolCloseFailsPendingAndLaterCalls(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		result := startCall(f.peer, methodBlock, nil)
		synctest.Wait()
		f.pool.Close()
		requireCode(t, <-result, pb.Code_CODE_OUTCOME_UNKNOWN, "closed")
		requireCode(t, callEcho(t, f.peer, "a", 0), pb.Code_CODE_NOT_SENT, "closed")
		newPeer := f.pool.GetPeer("other:1", transport.LaneBulk)
		requireCode(t, callEcho(t, newPeer, "a", 0), pb.Code_CODE_NOT_SENT, "closed")
	})
}

func TestOneWayMessagesArriveInOrder(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		var received []byte
		f.server.HandleMessage(methodMessage, func(payload []byte) error {
			received = append(received, payload...)
			return nil
		})
		const expected = "0123456789"
		for index := range expected {
			requireNoError(t, f.peer.Send(methodMessage, &rawMessage{[]byte{expected[index]}}))
		}
		synctest.Wait()
		if string(received) != expected {
			t.Fatalf("received %q: expected %q", received, expected)
		}
	})
}

func TestFrameFaultsNeverMismatchReplies(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		actions := []simnet.Action{
			{}, {Drop: true}, {Duplicate: true}, {}, {Delay: 3 * time.Millisecond},
			{Duplicate: true, Delay: time.Second}, {},
		}
		var frameCount, successCount, timeoutCount atomic.Int64
		f.network.SetFilter(func(string, string, simnet.FrameInfo) simnet.Action {
			return actions[int(frameCount.Add(1))%len(actions)]
		})
		var callers sync.WaitGroup
		for caller := range 8 {
			callers.Go(func() {
				for index := range 300 {
					switch err := callEcho(t, f.peer, fmt.Sprint(caller, index), 100*time.Millisecond); {
					case err == nil:
						successCount.Add(1)
					case strings.Contains(err.Error(), "timeout of 100ms"):
						timeoutCount.Add(1)
					default:
						t.Error(err)
					}
				}
			})
		}
		callers.Wait()
		if successCount.Load() == 0 || timeoutCount.Load() == 0 {
			t.Fatalf("%d successes and %d timeouts: expected both", successCount.Load(), timeoutCount.Load())
		}
	})
}
