package transport_test

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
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
