# The test of a failed log operation failed by chance

- **Found by:** repeated runs of `TestST3FailedOperationIsNeverRetriedOrAcknowledged`.
- **Symptom:** it counted a sync after the injected failure.
- **Cause:** the writer could start a sync before the recycler's error had reached the log.
- **Fix:** the operation fails after 1 ms of virtual time, when every other goroutine is idle. The assertions are unchanged.
  `TestST3SyncThatRacesWithAFailureIsNeverRetriedOrAcknowledged` covers the race, and counts the later syncs of the failed file alone.
- **Cost:** none.
