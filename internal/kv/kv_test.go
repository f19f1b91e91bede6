package kv

import (
	"testing"
	"time"
)

func TestTimestampsOfLaterTimesAreNeverLower(t *testing.T) {
	var previousTS Timestamp
	for year := 1900; year <= 9999; year++ {
		ts := NewTimestamp(time.Date(year, time.January, 1, 0, 0, 0, 0, time.UTC))
		if ts < previousTS {
			t.Fatalf("year=%d has timestamp %d: expected at least %d", year, ts, previousTS)
		}
		previousTS = ts
	}
}
