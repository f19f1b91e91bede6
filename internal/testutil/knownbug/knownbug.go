// Package knownbug marks the tests of open bugs as expected failures. docs/known-issues.md lists the bugs.
package knownbug

import "testing"

// ExpectFailure takes the result of a scenario that shows the open bug described by description. violation is the broken
// promise, or nil if the promise held. Neither fails the test: a violation ends it as skipped, and a pass is logged.
// A failure to set the scenario up is no violation, and must fail the test.
func ExpectFailure(t testing.TB, description string, violation error) {
	t.Helper()
	if violation != nil {
		t.Skipf("EXPECTED FAILURE (%s): %v", description, violation)
	}
	t.Logf("UNEXPECTED PASS (%s): if the bug is fixed, assert the promise and update docs/known-issues.md", description)
}
