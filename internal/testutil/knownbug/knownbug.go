// Package knownbug marks the tests of open bugs as expected failures. docs/known-issues.md lists the bugs.
//
// A violation is the error that describes a broken promise, or nil if the promise held. A failure to set a scenario up is no
// violation, and must fail the test.
package knownbug

import "testing"

// maxAttemptCount keeps a test from failing because a rare goroutine schedule has avoided its bug.
const maxAttemptCount = 5

// ExpectFailure calls runScenario, which shows the open bug described by description, until it returns a violation.
// That ends t as skipped. If no attempt does, t fails, so that the test and the entry of a fixed bug are updated.
func ExpectFailure(t testing.TB, description string, runScenario func() (violation error)) {
	t.Helper()
	for attempt := 1; attempt <= maxAttemptCount; attempt++ {
		if violation := runScenario(); violation != nil {
			t.Skipf("EXPECTED FAILURE (%s) in attempt=%d: %v", description, attempt, violation)
			return
		}
	}
	t.Fatalf("UNEXPECTED PASS (%s) in attempt_count=%d: if the bug is fixed, assert the promise and update docs/known-issues.md",
		description, maxAttemptCount)
}

// TolerateMissedTarget takes the result of a measurement in real time, whose target is known to be missed on some machines or in
// some runs. A violation ends t as skipped. A nil violation passes, because one measurement cannot show that the bug is fixed.
func TolerateMissedTarget(t testing.TB, description string, violation error) {
	t.Helper()
	if violation != nil {
		t.Skipf("EXPECTED FAILURE (%s): %v", description, violation)
	}
}
