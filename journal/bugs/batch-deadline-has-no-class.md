# `ExecuteBatch` could return a bare context error

- **Found by:** a model-run test of the Go client. It is a relative of [an earlier bug](open-snapshot-error-has-no-class.md).
- **Symptom:** the error matched `context.DeadlineExceeded`, but not `ErrUnavailable`.
- **Cause:** a deadline that passed before the first request was returned unchanged.
- **Fix:** the client's conversion of errors classifies every such deadline.
- **Cost:** none.
- **Test:** `TestDeadlineBeforeTheFirstAttemptOfABatchIsUnavailable`.
