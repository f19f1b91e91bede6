package main

import (
	"fmt"
	"os"
	"reflect"
	"strconv"
	"strings"

	"github.com/alecthomas/kong"
)

// listMappers returns the options that decode the flags and arguments of Go's own types.
func listMappers() []kong.Option {
	mappers := []kong.Option{
		kong.NamedMapper("path", kong.MapperFunc(decodePath)), newDurationMapper(), kong.KindMapper(reflect.String, kong.MapperFunc(decodeString)),
	}
	for _, kind := range []reflect.Kind{reflect.Int, reflect.Int64, reflect.Uint32, reflect.Uint64} {
		mappers = append(mappers, kong.KindMapper(kind, kong.MapperFunc(decodeInteger)))
	}
	return mappers
}

// rejectIgnoredVariables fails if an absent flag with the tag rejectenv has its variable set. An inherited variable must not select
// such a step, but a caller who has set it on purpose must not lose that step silently.
func rejectIgnoredVariables(command *kong.Context) error {
	for _, flag := range command.Flags() {
		variable := "PERKV_" + strings.ToUpper(strings.ReplaceAll(flag.Name, "-", "_"))
		if _, isSet := os.LookupEnv(variable); isSet && flag.Tag.Has("rejectenv") && !flag.Set {
			return fmt.Errorf("%s is set, but --%s has no variable: pass the flag, or unset the variable", variable, flag.Name)
		}
	}
	return nil
}

// popArgument returns the next argument, byte for byte. With hyphen-prefixed parameters, kong would return the end of the command
// line as the text "EOL".
func popArgument(ctx *kong.DecodeContext, description string) (string, error) {
	token := ctx.Scan.Pop()
	if token.IsEOL() {
		return "", fmt.Errorf("the value is absent: expected a %s", description)
	}
	return token.String(), nil
}

// popText is popArgument that rejects a blank one unless the field has the tag allowempty: an unset shell
// variable produces it, and the default of the flag may select more, or check less, than the caller has meant.
func popText(ctx *kong.DecodeContext, description string) (string, error) {
	text, err := popArgument(ctx, description)
	if err == nil && strings.TrimSpace(text) == "" && !ctx.Value.Tag.Has("allowempty") {
		err = fmt.Errorf("the value is empty: expected a %s", description)
	}
	return text, err
}

// popName is popText for a value that cannot be a flag. Keys and numbers may start with a hyphen, so kong allows that.
func popName(ctx *kong.DecodeContext, description string) (string, error) {
	text, err := popText(ctx, description)
	if err == nil && strings.HasPrefix(text, "--") {
		err = fmt.Errorf("got the flag %q: expected a value before it", text)
	}
	return text, err
}

// decodeString ignores surrounding whitespace, and replaces the bytes that are not UTF-8.
func decodeString(ctx *kong.DecodeContext, target reflect.Value) error {
	text, err := popName(ctx, "value")
	target.SetString(strings.ToValidUTF8(strings.TrimSpace(text), "\uFFFD"))
	return err
}

// decodeInteger reads a decimal number. kong's own decoder would read 010 as 8.
func decodeInteger(ctx *kong.DecodeContext, target reflect.Value) error {
	text, err := popName(ctx, "number")
	if err != nil {
		return err
	}
	digits := strings.ReplaceAll(strings.TrimSpace(text), "_", "")
	if target.CanInt() {
		var number int64
		number, err = strconv.ParseInt(digits, 10, target.Type().Bits())
		target.SetInt(number)
	} else {
		var number uint64
		number, err = strconv.ParseUint(digits, 10, target.Type().Bits())
		target.SetUint(number)
	}
	if err != nil {
		return fmt.Errorf("got %q: expected a decimal number of type %s", text, target.Kind())
	}
	return nil
}
