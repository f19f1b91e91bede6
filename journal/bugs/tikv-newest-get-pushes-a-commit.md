# A TiKV get of the newest value invalidated a commit timestamp

- **Found by:** a model-run test of the TiKV front end.
- **Symptom:** a get at 2^64-1 invalidated a pending commit timestamp.
- **Cause:** it pushed the primary's lock.
- **Fix:** that get asks the primary without a push.
- **Cost:** none recorded.
- **Test:** `TestGetOfTheNewestValueDoesNotPushACommit`.
