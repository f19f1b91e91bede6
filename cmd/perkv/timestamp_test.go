package main

import (
	"strings"
	"testing"
	"time"

	"github.com/perkv/perkv/client"
)

func TestTimesParseAsUsersTypeThem(t *testing.T) {
	expectedTime := time.Date(2030, 1, 31, 9, 30, 0, 0, time.UTC)
	expected, currentTime := client.NewTimestamp(expectedTime), expectedTime.Add(90*time.Minute)
	for _, text := range []string{
		"2030-01-31T09:30:00Z", " 2030-01-31t09:30z\n", "2030-01-31 9:30 UTC", "2030-01-31 09:30:00,000 GMT", "2030-01-31 10:30:00+01",
		"2030-01-31 15:00 +0530", "2030-01-31 10:30:00 +0100 CET", "2030-01-31T04:30:00.000-05:00", "2030-01-31 10:30 UTC+01:00",
		"90m ago", "1 hour 30 minutes ago", "497046572236800000", "497046572236800000 (2030-01-31T09:30:00.000Z)",
	} {
		if actual, err := parseTimestamp(text, currentTime); err != nil || actual != expected {
			t.Errorf("%q is %d with error %v: expected %d", text, actual, err, expected)
		}
	}
	if actual, err := parseTimestamp("Now", expectedTime); err != nil || actual != expected {
		t.Errorf("now is %d with error %v: expected %d", actual, err, expected)
	}
	for text, fragment := range map[string]string{
		"2030-01-31 09:30": "time zone", "2030-01-31": "time zone", "2030-01-31 09:30 CST": "time zone", "2030-02-31 09:30Z": "such as",
		"2030-01-31-09:17": "time zone", "2030-01-31-09:30": "time zone", "2030-01-31-0930": "time zone", "2030-01-31-09": "time zone",
		"2030-01-31+09:30": "time zone", "2030-01-31 - 09:30": "time zone", "2030-01-31 09:00-09:17": "time zone", "2030-01-31 09:30-15": "time zone",
		"2030-01-31 09:30 +01:00 PM": "time zone",
		"yesterday":                  "such as", "": "such as", "1 month ago": "duration", "-1h ago": "sign", "99999999999999999999": "such as",
	} {
		if _, err := parseTimestamp(text, currentTime); err == nil || !strings.Contains(err.Error(), fragment) {
			t.Errorf("%q has the error %v: expected one with %q", text, err, fragment)
		}
	}
}
