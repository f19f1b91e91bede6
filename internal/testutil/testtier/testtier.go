// Package testtier keeps slow tests out of a plain `go test ./...`. docs/internals/testing.md describes the tiers.
package testtier

import (
	"flag"
	"testing"
)

// RequireIntegration skips t unless the build has the tag integration, or the flag -run selects tests by name.
// The flag -short always skips t.
//
// A test calls it if it starts processes, needs over 1 s of CPU time or 512 MiB, or is an expected failure.
func RequireIntegration(t testing.TB) {
	t.Helper()
	isSelectedByName := flag.Lookup("test.run").Value.String() != ""
	if testing.Short() || !HasIntegrationTag && !isSelectedByName {
		t.Skip("integration test: run it with -tags integration, or select it with -run")
	}
}
