package main

import (
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/alecthomas/kong"
)

func mustNewParser(t *testing.T) *kong.Kong {
	t.Helper()
	parser, err := newParser(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	return parser
}

func decodeValue(value *kong.Value, text string) error {
	return value.Parse(kong.ScanFromTokens(kong.Token{Type: kong.FlagValueToken, Value: text}), value.Target)
}

func TestEveryCommandRejectsEmptyValues(t *testing.T) {
	// A node has no cluster id before `perkv init`, and `perkv status` reports a store without a zone. An empty --value-file fails
	// when it is read.
	exemptions := []string{"put value-file", "meta cluster-id", "meta zone", "store cluster-id", "store zone"}
	for _, command := range mustNewParser(t).Model.Leaves(true) {
		values := slices.Clone(command.Positional)
		for _, flag := range command.Flags {
			values = append(values, flag.Value)
		}
		for _, value := range values {
			name := command.Path() + " " + value.Name
			if value.Target.Type() == reflect.TypeFor[bytesArgument]() || slices.Contains(exemptions, name) {
				continue
			}
			for _, text := range []string{"", " "} {
				if decodeValue(value, text) == nil {
					t.Errorf("%s accepts %q: expected an error", name, text)
				}
			}
			if value.Target.Type() == reflect.TypeFor[commaList]() && decodeValue(value, ", ,") == nil {
				t.Errorf("%s accepts a list without elements: expected an error", name)
			}
		}
	}
}

func TestSpansOfWritingCommandsRejectEmptyBounds(t *testing.T) {
	for _, arguments := range [][]string{{"", "b"}, {"a", ""}, {"a"}, {"", ""}, {"", "--prefix"}, {"", "--unbounded"}, {"", "b", "--escaped"}} {
		for _, command := range [][]string{{"delete-range"}, {"revert", "--after", "1", "--until", "2"}} {
			// The address is invalid, so that no connection is attempted.
			err := runCommandLine(t.Context(), slices.Concat(command, arguments, []string{"--endpoints", "invalid"}))
			if err == nil || !strings.Contains(err.Error(), "is empty") {
				t.Errorf("%q with %q has the error %v: expected one about an empty bound", command, arguments, err)
			}
		}
	}
}

// A shell that has exported the environment file of a service gives the other commands only the connection to its cluster.
func TestServiceEnvironmentsSelectNoTargetOfAnotherCommand(t *testing.T) {
	paths, err := filepath.Glob("../../deploy/systemd/*.env")
	if err != nil || len(paths) == 0 {
		t.Fatalf("paths=%q error=%v: expected the environment files", paths, err)
	}
	services := []string{"meta", "store", "gateway", "tikv", "backup", "restore"}
	connectionVariables := []string{"PERKV_ENDPOINTS", "PERKV_CLUSTER_ID", "PERKV_CERTS_DIRECTORY"}
	commands := mustNewParser(t).Model.Leaves(true)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		for _, command := range commands {
			for _, flag := range command.Flags {
				isInherited := func(variable string) bool {
					return strings.Contains(string(content), variable+"=") && !slices.Contains(connectionVariables, variable)
				}
				if !slices.Contains(services, command.Path()) && slices.ContainsFunc(flag.Envs, isInherited) {
					t.Errorf("%s sets --%s of `perkv %s`: expected a flag without a variable", filepath.Base(path), flag.Name, command.Path())
				}
			}
		}
	}
}

func TestNumbersAndSizesParseAsMeantOrFail(t *testing.T) {
	for text, expected := range map[string]uint64{"0.5GiB": 512 << 20, " 256 MiB\r": 256 << 20, "0,5GiB": 0, "1,5GiB": 0, "1,024MiB": 0} {
		if settings, err := parseSetting("range-size", text); settings.GetRangeSizeBytes() != expected || (err == nil) != (expected != 0) {
			t.Errorf("range-size %q is %v with the error %v: expected %d, or an error for 0", text, settings, err, expected)
		}
	}
	for text, expected := range map[string]uint64{"010": 10, "08": 8, " 1_000 ": 1000, "0x10": 0, "1,0": 0, "-1": 0} {
		var arguments struct {
			IDs []uint64 `arg:""`
		}
		_, err := kong.Must(&arguments, listMappers()...).Parse([]string{"--", text})
		if (err == nil) != (expected != 0) || err == nil && arguments.IDs[0] != expected {
			t.Errorf("the id %q is %v with the error %v: expected %d, or an error for 0", text, arguments.IDs, err, expected)
		}
	}
}

// An unset shell variable without quotes leaves the last flag without a value.
func TestEveryFlagRejectsAnAbsentValue(t *testing.T) {
	parser := mustNewParser(t)
	for _, command := range parser.Model.Leaves(true) {
		for _, flag := range command.Flags {
			if flag.IsBool() || flag.Name == "value-file" { // That fails when it is read.
				continue
			}
			_, err := parser.Parse(append(strings.Fields(command.Path()), "--"+flag.Name))
			if err == nil || !strings.Contains(err.Error(), "--"+flag.Name+":") {
				t.Errorf("%s --%s has the error %v: expected one that names the flag", command.Path(), flag.Name, err)
			}
		}
	}
}

// A drill in a shell that has such a variable would otherwise fence production.
func TestFlagsThatSelectAnIrreversibleStepHaveNoVariable(t *testing.T) {
	remaining := []string{"promote source-endpoints", "backup unregister", "recover plan lost-stores", "recover meta min-timestamp"}
	for _, command := range mustNewParser(t).Model.Leaves(true) {
		for _, flag := range command.Flags {
			if index := slices.Index(remaining, command.Path()+" "+flag.Name); index >= 0 && len(flag.Envs) == 0 {
				remaining = slices.Delete(remaining, index, index+1)
			}
		}
	}
	if len(remaining) > 0 {
		t.Errorf("%q have a variable or are absent: expected flags without one", remaining)
	}
}

func TestVariableOfAnIrreversibleStepIsRejectedInsteadOfIgnored(t *testing.T) {
	for variable, command := range map[string]struct{ arguments, flag []string }{
		"PERKV_SOURCE_ENDPOINTS": {[]string{"promote"}, []string{"--source-endpoints", "invalid"}},
		"PERKV_MIN_TIMESTAMP":    {[]string{"recover", "meta"}, []string{"--min-timestamp", "1"}},
		"PERKV_UNREGISTER":       {[]string{"backup", "--output", t.TempDir()}, []string{"--unregister"}},
	} {
		t.Setenv(variable, "1")
		for _, flag := range [][]string{nil, command.flag} {
			// The address is invalid, so that no connection is attempted.
			err := runCommandLine(t.Context(), slices.Concat(command.arguments, flag, []string{"--endpoints", "invalid", "--timeout", "1ms"}))
			if err == nil || strings.Contains(err.Error(), variable) != (flag == nil) {
				t.Errorf("%q with flag=%q has the error %v: expected one about %s only without the flag", command.arguments, flag, err, variable)
			}
		}
	}
}
