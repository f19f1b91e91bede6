# The test of a closed log failed by chance

- **Found by:** one run of all tests on a busy machine.
- **Symptom:** `TestClosedLogIsCountedAndDoesNotStopNodes` waited in vain for a dropped line.
- **Cause, by reading:** it caused one warning. The rate limit can suppress that one, and a parallel test's fork keeps the pipe open until its exec.
- **Fix:** it causes a warning before each check. The assertions are unchanged.
- **Cost:** none.
