package main

import (
	"fmt"
	"reflect"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/alecthomas/kong"
)

var (
	// durationTermPattern matches one number with its unit, and the spaces after each.
	durationTermPattern = regexp.MustCompile(`([\d.]+) *(\pL+) *`)
	durationUnitAliases = map[string]string{
		"sec": "s", "second": "s", "seconds": "s", "min": "m", "minute": "m", "minutes": "m", "hour": "h", "hours": "h",
		"day": "d", "days": "d",
	}
)

// newDurationMapper returns the option that decodes every time.Duration flag with parseDuration.
func newDurationMapper() kong.Option {
	return kong.TypeMapper(reflect.TypeFor[time.Duration](), kong.MapperFunc(func(ctx *kong.DecodeContext, target reflect.Value) error {
		text, err := popName(ctx, "duration, such as 90s, 1h30m or 7d")
		if err != nil {
			return err
		}
		duration, err := parseDuration(text)
		target.SetInt(int64(duration))
		return err
	}))
}

// parseDuration extends time.ParseDuration with days of 24 hours, unit names, uppercase letters and spaces. It rejects
// the unit "M", because a retention that was meant in months would discard data after minutes.
func parseDuration(text string) (time.Duration, error) {
	duration, err := time.ParseDuration(durationTermPattern.ReplaceAllStringFunc(strings.TrimSpace(text), func(term string) string {
		parts := durationTermPattern.FindStringSubmatch(term)
		number, unit := parts[1], strings.ToLower(parts[2])
		if alias, isAlias := durationUnitAliases[unit]; isAlias {
			unit = alias
		}
		switch dayCount, err := strconv.ParseFloat(number, 64); {
		case parts[2] == "M":
			return term
		case unit == "d" && err == nil:
			return strconv.FormatFloat(24*dayCount, 'f', -1, 64) + "h"
		}
		return number + unit
	}))
	if err != nil {
		return 0, fmt.Errorf("got %q: expected a duration with the units ms, s, m, h or d, such as 90s, 1h30m or 7d: %w", text, err)
	}
	return duration, nil
}

// positiveDuration is a flag in the format of parseDuration that rejects zero and negative values.
type positiveDuration time.Duration

// Decode implements kong.MapperValue.
func (d *positiveDuration) Decode(ctx *kong.DecodeContext) error {
	text, err := popName(ctx, "duration, such as 90s, 1h30m or 7d")
	if err != nil {
		return err
	}
	duration, err := parseDuration(text)
	if *d = positiveDuration(duration); err == nil && duration <= 0 {
		return fmt.Errorf("got %q: expected a positive duration, such as 100ms or 1h", text)
	}
	return err
}
