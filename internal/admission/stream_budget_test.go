package admission

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestWaitingCompressedMessageDelaysNoSmallerOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const maxGrowingSize = 64 << 20
		budget := NewStreamBudget(StreamLimits{Growing: maxGrowingSize, Content: 320 << 20, PartialMessage: 256 << 20}).OpenStream()
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		first, second := NewStreamCharge(budget), NewStreamCharge(budget)
		if err := first.ChargeContent(ctx, maxGrowingSize+1, true); err != nil {
			t.Fatal(err)
		}
		result := make(chan error, 1)
		go func() { result <- second.ChargeContent(ctx, maxGrowingSize+1, true) }()
		synctest.Wait()
		for _, isPartial := range []bool{false, true} {
			if err := NewStreamCharge(budget).ChargeContent(ctx, 8<<20, isPartial); err != nil {
				t.Errorf("a smaller message with is_partial=%t has error=%v: expected none", isPartial, err)
			}
		}
		first.ReleaseReference()
		if err := <-result; err != nil {
			t.Errorf("the second compressed message has error=%v: expected none", err)
		}
	})
}
