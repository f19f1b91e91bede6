package main

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/perkv/perkv/client"
)

func TestRelativeTimesFollowAnOracleThatIsAhead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		addDuration := func(duration time.Duration) client.Timestamp { return client.NewTimestamp(time.Now().Add(duration)) }
		for _, c := range []struct {
			text       string
			lead       time.Duration
			expectedTS client.Timestamp // 0 stands for an error.
		}{
			{"now", -time.Second, addDuration(0)},
			{"now", time.Hour, addDuration(time.Hour) + 7},
			{"10m ago", -time.Second, addDuration(-10 * time.Minute)},
			{"10m ago", 2 * time.Second, addDuration(2*time.Second - 10*time.Minute)},
			{"10m ago", time.Hour, 0},
		} {
			value, _ := parseTimestamp(c.text, time.Now())
			flag := timestampFlag{value: value, isSet: true, relativeText: c.text}
			if err := flag.adjustToOracle(addDuration(c.lead) + 7); (err != nil) != (c.expectedTS == 0) || err == nil && flag.value != c.expectedTS {
				t.Errorf("text=%q lead=%v: value=%d err=%v: expected %d", c.text, c.lead, flag.value, err, c.expectedTS)
			}
		}
	})
}
