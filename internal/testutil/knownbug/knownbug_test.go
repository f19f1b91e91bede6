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
	for _, test := range []struct {
		violatingAttempt, expectedAttemptCount int
		expectedVerdict                        string
	}{{1, 1, "skipped"}, {maxAttemptCount, maxAttemptCount, "skipped"}, {maxAttemptCount + 1, maxAttemptCount, "failed"}} {
		recorder, attemptCount := &verdictRecorder{TB: t}, 0
		ExpectFailure(recorder, "bug", func() error {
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
