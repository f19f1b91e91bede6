# A blocked log stopped failover

- **Found by:** a model-run test that filled the standard error pipes of two stores and killed the third.
- **Symptom:** no write succeeded until a pipe was read, while `/health` and `status` reported no problem.
- **Cause:** the Raft event loop logs a change of leader, and `slog` wrote on the caller's goroutine. Likewise, a closed pipe killed
  the node with SIGPIPE, a failed node never exited because its last message blocked, and the standard `log` package and gRPC had
  their own paths to standard error.
- **Fix:** `logqueue`, a bounded queue that drops and counts.
- **Cost:** lines are lost beyond 1 MiB, and those in the queue at a crash. The Go runtime still writes a panic directly, so that
  process hangs like a paused one until the pipe is read.
- **Tests:** `TestBlockedLogDelaysNeitherFailoverNorExit`, `TestClosedLogIsCountedAndDoesNotStopNodes`.
