# The Raft log grew far beyond its limit under load

- **Found:** by a model-run load test.
- **Symptom:** with slow flushes, the log passed twice its limit.
- **Cause:** truncation waited for growth since the last checkpoint, and under load the next checkpoint came first.
- **Fix:** every checkpoint above the limit truncates.
- **Cost:** none known.
- **Tests:** `TestLogStaysBoundedWhileCheckpointsRunWithoutAPause`.
