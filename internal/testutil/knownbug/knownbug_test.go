package knownbug

import (
	"errors"
	"testing"
)

// verdictRecorder records how a test would have ended.
type verdictRecorder struct {
	testing.TB
	verdict string
}

func (r *verdictRecorder) Fatalf(string, ...any) { r.verdict = "failed" }
func (r *verdictRecorder) Skipf(string, ...any)  { r.verdict = "skipped" }

func TestExpectedFailureFailsUnlessAnAttemptShowsTheBug(t *testing.T) {
	const maxAttemptCount = 3
	for _, test := range []struct {
		violatingAttempt, expectedAttemptCount int
		expectedVerdict                        string
	}{{1, 1, "skipped"}, {3, 3, "skipped"}, {4, 3, "failed"}} {
		recorder, attemptCount := &verdictRecorder{TB: t}, 0
		ExpectIntermittentFailure(recorder, "bug", maxAttemptCount, func() error {
			if attemptCount++; attemptCount == test.violatingAttempt {
				return errors.New("violation")
			}
			return nil
		})
		if recorder.verdict != test.expectedVerdict || attemptCount != test.expectedAttemptCount {
			t.Errorf("verdict=%q attempt_count=%d: expected %+v", recorder.verdict, attemptCount, test)
		}
	}
}
