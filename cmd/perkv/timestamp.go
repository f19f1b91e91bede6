package main

import (
	"cmp"
	"context"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/alecthomas/kong"

	"github.com/perkv/perkv/client"
)

// maxOracleLead exceeds the error of any synchronized clock.
const maxOracleLead = 10 * time.Second

var (
	// numericTimestampPattern matches a timestamp, also with the time that the commands print after it.
	numericTimestampPattern = regexp.MustCompile(`^(\d+)( \(.*\))?$`)
	// timePattern matches the date, the hours and minutes, the seconds and the zone of a time in uppercase.
	timePattern = regexp.MustCompile(`^(\d{4}-\d\d-\d\d)(?:(?:T| +)(\d\d?:\d\d)(:\d\d(?:[.,]\d+)?)?)? *(.*)$`)
	// zonePattern matches the hours and minutes of an offset that some zone has, or a name of UTC.
	zonePattern = regexp.MustCompile(`^(?:Z|UTC|GMT|(?:UTC|GMT)?([+-]0\d|[+-]1[0-2]|\+1[34]):?(00|30|45)?(?: [A-Z]{3,})?)$`)
)

// timestampFlag is a timestamp, or the first timestamp of a time. Its zero value means "now".
type timestampFlag struct {
	value client.Timestamp
	isSet bool
	// relativeText is the argument if value depends on the current time, and otherwise "".
	relativeText string
}

func (f *timestampFlag) Decode(ctx *kong.DecodeContext) error {
	text, err := popText(ctx, "timestamp")
	if err != nil {
		return err
	}
	currentTime := time.Now()
	value, err := parseTimestamp(text, currentTime)
	*f = timestampFlag{value: value, isSet: true}
	if laterValue, _ := parseTimestamp(text, currentTime.Add(time.Second)); laterValue != value {
		f.relativeText = strings.TrimSpace(text)
	}
	return err
}

// describeArgument returns a text that is the same in each run of a command.
func (f timestampFlag) describeArgument() string {
	return cmp.Or(f.relativeText, strconv.FormatUint(uint64(f.value), 10))
}

// parseTimestamp accepts a timestamp, a time with its zone, "now", and a duration before currentTime such as "10m ago". It rejects a time
// without a zone, because a guess could be wrong by hours.
func parseTimestamp(text string, currentTime time.Time) (client.Timestamp, error) {
	text = strings.TrimSpace(text)
	if parts := numericTimestampPattern.FindStringSubmatch(text); parts != nil {
		if value, err := strconv.ParseUint(parts[1], 10, 64); err == nil {
			return client.Timestamp(value), nil
		}
	}
	if strings.EqualFold(text, "now") {
		return client.NewTimestamp(currentTime), nil
	}
	if durationText, isRelative := strings.CutSuffix(text, " ago"); isRelative {
		duration, err := parseDuration(durationText)
		if duration < 0 {
			return 0, fmt.Errorf("got %q, which is in the future: expected a duration without a sign", text)
		}
		return client.NewTimestamp(currentTime.Add(-duration)), err
	}
	if parts := timePattern.FindStringSubmatch(strings.ToUpper(text)); parts != nil {
		zone := zonePattern.FindStringSubmatch(parts[4])
		if zone == nil || zone[1] != "" && parts[2] == "" { // After a date, -09:30 is more likely a time of day than an offset.
			return 0, fmt.Errorf("got %q, without a known time zone: expected a timestamp, or a time that ends with Z, UTC or an offset such as +01:00", text)
		}
		wallTime, err := time.Parse(time.RFC3339, fmt.Sprintf("%sT%05s%s%s:%s", parts[1], cmp.Or(parts[2], "00:00"), cmp.Or(parts[3], ":00"),
			cmp.Or(zone[1], "+00"), cmp.Or(zone[2], "00")))
		if err == nil {
			return client.NewTimestamp(wallTime), nil
		}
	}
	return 0, fmt.Errorf(`got %q: expected a timestamp or a time such as 2030-01-31T00:00:00Z, "2030-01-31 14:30 +01:00" or "10m ago"`, text)
}

// checkOracleLead rejects a relative time if oracleTS, which the oracle has issued, is far ahead of the local clock. Timestamps then
// do not show when a commit was made.
func (f timestampFlag) checkOracleLead(oracleTS client.Timestamp) error {
	if lead := time.Until(oracleTS.GetTime()); f.relativeText != "" && lead > maxOracleLead {
		return fmt.Errorf("cannot resolve %q, because the cluster's timestamps are %s ahead of this machine's clock: expected a timestamp, "+
			"such as that of a commit", f.relativeText, lead.Round(time.Second))
	}
	return nil
}

// adjustToOracle moves a relative time by the lead of currentTS, a new timestamp, over the local clock. It would otherwise precede
// the commits that it is meant to include.
func (f *timestampFlag) adjustToOracle(currentTS client.Timestamp) error {
	lead := time.Until(currentTS.GetTime())
	switch {
	case f.relativeText == "" || lead <= 0:
		return nil
	case strings.EqualFold(f.relativeText, "now"):
		f.value = currentTS
		return nil
	}
	f.value = client.NewTimestamp(f.value.GetTime().Add(lead))
	return f.checkOracleLead(currentTS)
}

// resolveRelativeTimes calls adjustToOracle for each of flags. It sends no request unless one of them is relative.
func resolveRelativeTimes(ctx context.Context, database *client.Client, flags ...*timestampFlag) error {
	if !slices.ContainsFunc(flags, func(flag *timestampFlag) bool { return flag.relativeText != "" }) {
		return nil
	}
	snapshot, err := database.OpenSnapshot(ctx)
	if err != nil {
		return err
	}
	defer snapshot.Close()
	for _, flag := range flags {
		if err := flag.adjustToOracle(snapshot.GetTimestamp()); err != nil {
			return err
		}
	}
	return nil
}

func (f timestampFlag) openSnapshot(ctx context.Context, database *client.Client) (*client.Snapshot, error) {
	if !f.isSet {
		return database.OpenSnapshot(ctx)
	}
	if err := resolveRelativeTimes(ctx, database, &f); err != nil {
		return nil, err
	}
	return database.OpenSnapshotAt(ctx, f.value)
}
