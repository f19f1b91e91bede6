// Package knownbug marks the tests of open bugs as expected failures. docs/known-issues.md lists the bugs.
//
// A violation is the error that describes a broken promise, or nil if the promise held. A failure to set a scenario up is no
// violation, and must fail the test.
package knownbug

import "testing"

// ExpectFailure takes the result of a scenario that shows the open bug described by description in every run.
// A violation ends t as skipped. A nil violation fails t, so that the test and the entry of a fixed bug are updated.
func ExpectFailure(t testing.TB, description string, violation error) {
	t.Helper()
	if violation == nil {
		t.Fatalf("UNEXPECTED PASS (%s): if the bug is fixed, assert the promise and update docs/known-issues.md", description)
	} else {
		t.Skipf("EXPECTED FAILURE (%s): %v", description, violation)
	}
}

// ExpectIntermittentFailure is ExpectFailure for a bug that depends on the goroutine schedule. It calls runScenario until that
// returns a violation, at most maxAttemptCount times.
func ExpectIntermittentFailure(t testing.TB, description string, maxAttemptCount int, runScenario func() (violation error)) {
	t.Helper()
	var violation error
	for attemptCount := 0; attemptCount < maxAttemptCount && violation == nil; attemptCount++ {
		violation = runScenario()
	}
	ExpectFailure(t, description, violation)
}

// TolerateMissedTarget takes the result of a measurement in real time, whose target is known to be missed on some machines or in
// some runs. A violation ends t as skipped. A nil violation passes, because one measurement cannot show that the bug is fixed.
func TolerateMissedTarget(t testing.TB, description string, violation error) {
	t.Helper()
	if violation != nil {
		ExpectFailure(t, description, violation)
	}
}
