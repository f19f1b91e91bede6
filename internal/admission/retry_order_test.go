package admission

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/perkv/perkv/internal/testutil/knownbug"
)

// Under a backlog, each pass through the queue of a store's budget takes seconds.
func TestRejectedRetryPrecedesNewerCalls(t *testing.T) {
	const newerCallCount = 20
	next := Retry{Failure: FailureRejection, Scope: RetryScope{StoreID: 1}}
	knownbug.ExpectFailure(t, "a rejected retry joins the end of its budget's queue", func() (violation error) {
		synctest.Test(t, func(t *testing.T) {
			l := newTestLimiter()
			defer l.Close()
			l.isControlling.Store(true) // No controller sets a limit.
			oldestGate := l.NewRetryGate()
			defer oldestGate.Close(t.Context())
			for range freeRejectionCount + initialTokenCount {
				oldestGate.AdmitRetry(t.Context(), next)
			}
			var calls sync.WaitGroup
			admittedIndexes := make(chan int, 1+newerCallCount)
			for index := range newerCallCount {
				calls.Go(func() {
					gate := l.NewRetryGate()
					defer gate.Close(t.Context())
					gate.overloadCount = freeRejectionCount
					gate.AdmitRetry(t.Context(), next)
					admittedIndexes <- 1 + index
					time.Sleep(roundTrip)
				})
			}
			synctest.Wait()
			oldestGate.AdmitRetry(t.Context(), next)
			admittedIndexes <- 0
			calls.Wait()
			var order []int
			for len(admittedIndexes) > 0 {
				order = append(order, <-admittedIndexes)
			}
			if position := slices.Index(order, 0); position > 0 {
				violation = fmt.Errorf("%d of %d newer calls started before the oldest: expected 0", position, newerCallCount)
			}
		})
		return violation
	})
}
