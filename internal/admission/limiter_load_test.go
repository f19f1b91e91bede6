package admission_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/perkv/perkv/internal/admission"
)

func TestLimiterIsBackloggedFromHundredsOfCallsForEachStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const storeCount, backlogCount = 3, 3 * 256
		limiter := admission.NewLimiter(admission.Signals{
			GetCongestionCount: func() int64 { return 0 }, GetStoreCount: func() int { return storeCount },
			GetRoundTrip: func() time.Duration { return time.Millisecond }, CheckOracle: func() error { return nil },
		})
		defer limiter.Close()
		for callCount := range backlogCount + 1 {
			if expected := callCount == backlogCount; limiter.IsBacklogged() != expected {
				t.Fatalf("is_backlogged=%t with call_count=%d: expected %t", !expected, callCount, expected)
			}
			limiter.StartCall()
		}
	})
}
