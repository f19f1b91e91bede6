package oracle

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/perkv/perkv/internal/kv"
)

func TestOracleAheadOfItsClockAdvancesWithoutDelayingRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.getTimestamps(1)
		startTS := f.lastTS
		f.wallTime = f.wallTime.Add(-time.Hour)
		for range 51 {
			f.oracle.Refresh()
			if f.getTimestamps(10_000) {
				t.Fatal("a request waited for the log")
			}
			time.Sleep(200 * time.Millisecond)
		}
		if difference := kv.GetTime(f.lastTS).Sub(kv.GetTime(startTS)); difference != 5*time.Second {
			t.Errorf("difference=%v after 10s: expected 5s", difference)
		}
	})
}

// A successor would otherwise take the stored bound for the time, and issue timestamps ahead of a correct clock.
func TestPausedOracleReportsNoTimestampAheadOfItsClock(t *testing.T) {
	f := newFixture(t)
	f.getTimestamps(1)
	f.failOver()
	if delay := f.oracle.PauseRequests(f.wallTime); delay != 600*time.Millisecond {
		t.Fatalf("delay=%v: expected 600ms", delay)
	}
	if lead := kv.GetTime(f.oracle.Refresh()).Sub(f.wallTime); lead > 0 {
		t.Errorf("lead=%v: expected none", lead)
	}
}
