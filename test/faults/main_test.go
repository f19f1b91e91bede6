package faults

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/perkv/perkv/internal/testutil/testbinary"
)

var (
	executablePath  = flag.String("perkv", "", "path of the perkv binary (default: build it)")
	outputDirectory = flag.String("output-directory", "", "parent of the data, logs and histories, which a failure keeps")
)

func TestMain(m *testing.M) {
	flag.Parse()
	exitCode, err := runTests(m)
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
	}
	os.Exit(exitCode)
}

func runTests(m *testing.M) (exitCode int, err error) {
	if *executablePath == "" {
		directory, err := os.MkdirTemp("", "perkv-build-")
		if err != nil {
			return 1, err
		}
		defer os.RemoveAll(directory)
		*executablePath = filepath.Join(directory, "perkv")
		if err := testbinary.Build(*executablePath); err != nil {
			return 1, err
		}
	}
	return m.Run(), nil
}

func requireNoError(t *testing.T, action string, err error) {
	t.Helper()
	if err != nil {
		t.Fatalf("%s: %v", action, err)
	}
}
