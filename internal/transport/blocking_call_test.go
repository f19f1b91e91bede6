package transport_test

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/transport"
)

// A canceled caller may find its call still unqueued, and reuses its memory at once.
func TestConcurrentCallsGetTheirOwnRepliesBesideCancellations(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		var callers sync.WaitGroup
		for callerIndex := range 64 {
			callers.Go(func() {
				for callIndex := range 40 {
					ctx, cancel := context.WithCancel(t.Context())
					isCanceled := callIndex%2 == 0
					if isCanceled {
						callers.Go(cancel)
					}
					request, response := &rawMessage{data: fmt.Appendf(nil, "%d/%d", callerIndex, callIndex)}, new(rawMessage)
					err := f.peer.Call(ctx, methodEcho, request, response, 0)
					isCorrect := err == nil && string(response.data) == string(request.data) || isCanceled && errors.Is(err, context.Canceled)
					if cancel(); !isCorrect {
						t.Errorf("response=%q err=%v: expected %q", response.data, err, request.data)
					}
				}
			})
		}
		callers.Wait()
	})
}

func TestReadsOfABusyPeerObserveTheirContextsAndGetLateReplies(t *testing.T) {
	const shortTimeout, longTimeout = retry.MaxCancellationDelay / 5, 4 * retry.MaxCancellationDelay
	runWithFixture(t, func(t *testing.T, f *fixture) {
		transport.Handle(f.server, transport.MethodScan, rawHandler{Serve: func(ctx context.Context, request, response *rawMessage) error {
			time.Sleep(2 * longTimeout)
			return serveEcho(ctx, request, response)
		}})
		for range 100 {
			startCall(f.peer, methodBlock, nil)
		}
		time.Sleep(retry.MaxCancellationDelay)

		var callers sync.WaitGroup
		startTime := time.Now()
		startRead := func(ctx context.Context, expected error, maxDuration time.Duration) {
			callers.Go(func() {
				response := new(rawMessage)
				err := f.peer.Call(ctx, transport.MethodScan, &rawMessage{data: []byte("row")}, response, time.Minute)
				if !errors.Is(err, expected) || err == nil && string(response.data) != "row" || time.Since(startTime) > maxDuration {
					t.Errorf("response=%q err=%v after %v: expected %v within %v", response.data, err, time.Since(startTime), expected, maxDuration)
				}
			})
		}
		startRead(t.Context(), nil, 3*longTimeout)
		for _, timeout := range []time.Duration{shortTimeout, longTimeout} {
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			startRead(ctx, context.DeadlineExceeded, timeout)
		}
		ctx, cancel := context.WithCancel(t.Context())
		startRead(ctx, context.Canceled, retry.MaxCancellationDelay)
		time.Sleep(time.Millisecond)
		cancel()
		callers.Wait()
	})
}

func TestPeerIsBackloggedOnlyWithManyCallsOnAFastTCPConnection(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		requireBacklog := func(expected bool, state string) {
			t.Helper()
			if time.Sleep(retry.MaxCancellationDelay); f.peer.IsBacklogged() != expected {
				t.Errorf("is_backlogged=%t %s: expected %t", !expected, state, expected)
			}
		}
		for range 300 {
			startCall(f.peer, methodBlock, nil)
		}
		requireBacklog(false, "without the kernel's round trip")
		f.peer.SetRoundTrip(100 * time.Microsecond)
		requireBacklog(true, "with 300 calls")
		f.server.Close()
		requireBacklog(false, "after the calls have ended")
	})
}

func TestPeerWithOneCallFollowsTheBacklogSignal(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		startCall(f.peer, methodBlock, nil)
		time.Sleep(retry.MaxCancellationDelay)
		f.peer.SetRoundTrip(100 * time.Microsecond)
		for _, expected := range []bool{false, true, false} {
			f.pool.SetBacklogSignal(func() bool { return expected })
			if time.Sleep(retry.MaxCancellationDelay); f.peer.IsBacklogged() != expected {
				t.Errorf("is_backlogged=%t: expected the signal, %t", !expected, expected)
			}
		}
	})
}
