# One waiting call kept the budget of a whole `ExecuteCalls`

- **Found by:** a model-run tester, on real processes.
- **Symptom:** 8 requests a second each had one read of an unavailable range among 128. The gateway then rejected a third of the requests for healthy ranges.
- **Cause:** each call counted as 64 KiB until the slowest call of its request had ended.
- **Fix:** a call releases that overhead when it succeeds. Its values stay charged. A failed call keeps it, because its error has no other charge.
- **Test:** `TestFinishedCallsLeaveTheBudgetWhileOneWaits`, which failed without the fix.
