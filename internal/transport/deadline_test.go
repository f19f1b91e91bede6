package transport_test

import (
	"context"
	"encoding/binary"
	"io"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/transport"
)

// observeRemainingTimes serves method, and returns the remaining time of each request's context, or 0 for one without a deadline.
func observeRemainingTimes(server *transport.Server, method transport.Method) <-chan time.Duration {
	remainingTimes := make(chan time.Duration, 1)
	transport.Handle(server, method, rawHandler{Serve: func(ctx context.Context, _, _ *rawMessage) error {
		if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
			remainingTimes <- time.Until(deadline)
		} else {
			remainingTimes <- 0
		}
		return nil
	}})
	return remainingTimes
}

func TestHandlerContextHasTheRemainingTimeOfTheCall(t *testing.T) {
	const second = time.Second
	for _, test := range []struct {
		name                              string
		method                            transport.Method
		contextTimeout, timeout, expected time.Duration
	}{
		{"context ends first", transport.MethodGet, second, 2 * second, second},
		{"attempt ends first", transport.MethodPrewrite, time.Hour, 2 * second, 2 * second},
		{"commit leaves time for its reply", transport.MethodCommitOperations, time.Hour, 2 * second, 1500 * time.Millisecond},
		{"remaining time exceeds the encoding", transport.MethodGet, time.Hour, 0, 0},
		{"rollback", transport.MethodRollback, second, second, 0},
		{"commit of a primary", transport.MethodCommit, second, second, 0},
		{"commit of secondaries", transport.MethodResolveLocks, second, second, 0},
		{"keep-alive", transport.MethodKeepAlive, second, second, 0},
		{"status check", transport.MethodCheckStatus, second, second, 0},
		{"resolution of a batch", transport.MethodResolveBatch, second, second, 0},
	} {
		t.Run(test.name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				remainingTimes := observeRemainingTimes(f.server, test.method)
				requireNoError(t, callEcho(t, f.peer, "", 0)) // The dial must not use the remaining time.
				if test.method == methodEcho {
					<-remainingTimes
				}
				for range 20 {
					ctx, cancel := context.WithTimeout(t.Context(), test.contextTimeout)
					requireNoError(t, f.peer.Call(ctx, test.method, &rawMessage{}, &rawMessage{}, test.timeout))
					cancel()
					if remainingTime := <-remainingTimes; remainingTime < test.expected || remainingTime > test.expected*11/10 {
						t.Fatalf("remaining_time=%v: expected %v, and at most 10%% more", remainingTime, test.expected)
					}
					time.Sleep(37 * time.Millisecond)
				}
			})
		})
	}
}

// The ids of an earlier release count the calls of a connection, and so eventually use every bit.
func TestRequestOfAnEarlierReleaseHasNoDeadline(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		remainingTimes := observeRemainingTimes(f.server, transport.MethodGet)
		socket, err := f.network.GetHost("client").Dial(t.Context(), serverAddress)
		requireNoError(t, err)
		defer socket.Close()
		header := transport.FrameHeader{Kind: transport.FrameRequest, Method: transport.MethodGet, ID: 1<<52 | 1<<17}
		hello := binary.LittleEndian.AppendUint64([]byte(transport.Magic+"\x03\x00\x00\x00"), clusterID)
		_, err = socket.Write(append(hello, transport.EncodeFrame(header)...))
		requireNoError(t, err)
		_, err = io.ReadFull(socket, make([]byte, transport.HelloSize))
		requireNoError(t, err)
		if remainingTime := <-remainingTimes; remainingTime != 0 {
			t.Fatalf("remaining_time=%v: expected no deadline", remainingTime)
		}
	})
}
