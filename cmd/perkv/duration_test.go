package main

import (
	"strings"
	"testing"
	"time"
)

func TestSettingAcceptsADurationAsUsersTypeIt(t *testing.T) {
	for text, expected := range map[string]time.Duration{
		"1h30m": 90 * time.Minute, "7d": 168 * time.Hour, "1.5D": 36 * time.Hour, " 48 H ": 48 * time.Hour,
		"1 day 2 hours": 26 * time.Hour, "30min": 30 * time.Minute, "250MS": 250 * time.Millisecond,
	} {
		change, err := parseSetting("outcome-retention", text)
		if err != nil || change.OutcomeRetentionMs != uint64(expected.Milliseconds()) {
			t.Errorf("%q gave {%v} and the error %v: expected %s", text, change, err, expected)
		}
	}
}

func TestSettingRejectsAnAmbiguousDuration(t *testing.T) {
	for _, text := range []string{"", "86400", "1M", "1 month", "1 30m", "1,5h", "1h30", "d", "1.2.3d", "999999d"} {
		if change, err := parseSetting("outcome-retention", text); err == nil || !strings.Contains(err.Error(), "1h30m or 7d") {
			t.Errorf("%q gave {%v} and the error %v: expected an error with examples", text, change, err)
		}
	}
}
