# A TiKV status check did not report its rollback

- **Found by:** a model-run test of the TiKV front end.
- **Symptom:** a status check that rolled back reported no action.
- **Cause:** stores did not report the rollback.
- **Fix:** the front end reports the action.
- **Cost:** none recorded.
- **Test:** `TestLockResponsesDescribeTheLock`.
