# A large replica copy repeated without end

- **Found:** by a model review.
- **Symptom:** under steady writes, a learner installed one snapshot after another.
- **Cause:** the leader kept the entries after a snapshot only while its log was below twice its limit.
- **Fix:** the log may exceed that bound by the bytes that the follower's snapshot has sent.
- **Cost:** that much more disk space during a copy.
- **Tests:** `TestSnapshotLargerThanTheLogLimitCompletesUnderWrites`.
