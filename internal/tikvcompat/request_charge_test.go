package tikvcompat

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/semaphore"
)

func TestWaitingCompressedMessageDelaysNoSmallerOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := newStreamBudget()
		budget.allowance = semaphore.NewWeighted(0)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		first, second := &streamCharge{budget: &budget}, &streamCharge{budget: &budget}
		if err := first.chargeContent(ctx, maxGrowingSize+1, true); err != nil {
			t.Fatal(err)
		}
		result := make(chan error, 1)
		go func() { result <- second.chargeContent(ctx, maxGrowingSize+1, true) }()
		synctest.Wait()
		for _, isPartial := range []bool{false, true} {
			if err := (&streamCharge{budget: &budget}).chargeContent(ctx, 8<<20, isPartial); err != nil {
				t.Errorf("a smaller message with is_partial=%t has error=%v: expected none", isPartial, err)
			}
		}
		first.releaseReference()
		if err := <-result; err != nil {
			t.Errorf("the second compressed message has error=%v: expected none", err)
		}
	})
}
