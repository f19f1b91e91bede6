package client_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/transport"
)

func TestDelayedAttemptDoesNotUndoALaterHoldCall(t *testing.T) {
	for name, test := range map[string]struct{ delayedMethod, laterMethod transport.Method }{
		"deletion before creation": {transport.MethodDeleteHold, transport.MethodSetHold},
		"creation before creation": {transport.MethodSetHold, transport.MethodSetHold},
		"creation before deletion": {transport.MethodSetHold, transport.MethodDeleteHold},
	} {
		t.Run(name, func(t *testing.T) {
			runWithDefaults(t, func(f *fixture) {
				changeHold := func(method transport.Method) (heldTS client.Timestamp) {
					if method == transport.MethodDeleteHold {
						f.requireSuccess(f.client.DeleteHold(f.newDeadline(time.Minute), "report"))
						return 0
					}
					heldTS = f.commitWrites("1", "a")
					f.requireSuccess(f.client.CreateHold(f.newDeadline(time.Minute), "report", heldTS, time.Hour))
					return heldTS
				}
				var hasDelayed atomic.Bool
				f.filterFrames(test.delayedMethod, func(simnet.FrameInfo) simnet.Action {
					return simnet.Action{Hold: !hasDelayed.Swap(true)}
				})
				changeHold(test.delayedMethod)
				expectedTS := changeHold(test.laterMethod)
				if frameCount := f.cluster.Network.ReleaseHeldFrames(); frameCount != 1 {
					f.Fatalf("%d frames were delayed: expected 1", frameCount)
				}
				time.Sleep(time.Second)
				var heldTS client.Timestamp
				for _, hold := range f.getStatus().Holds {
					heldTS = client.Timestamp(hold.Timestamp)
				}
				if heldTS != expectedTS {
					f.Fatalf("the held timestamp is %d: expected %d", heldTS, expectedTS)
				}
			})
		})
	}
}

func TestOpenSnapshotAtThatWaitsForAnotherReturnsErrUnavailable(t *testing.T) {
	runWithDefaults(t, func(f *fixture) {
		commitTS := f.commitWrites("1", "a")
		f.filterFrames(transport.MethodSetHold, dropSuccessReplies)
		results := make(chan error, 2)
		for _, timeout := range []time.Duration{2 * time.Second, time.Second} {
			ctx := f.newDeadline(timeout)
			go func() {
				_, err := f.client.OpenSnapshotAt(ctx, commitTS)
				results <- err
			}()
			time.Sleep(100 * time.Millisecond)
		}
		for range 2 {
			f.requireError(<-results, client.ErrUnavailable, context.DeadlineExceeded)
		}
	})
}
