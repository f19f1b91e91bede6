# A transaction of `BeginTransaction` that waited for a range stopped its hot key

- **Found by:** a model-run review of [the fix for `RunTransaction`](waiting-transaction-stops-hot-key.md). A test and real processes then reproduced it.
- **Symptom:** a gateway transaction wrote a hot key, and a key of a range without a leader. The hot key committed nothing during the 8 s of the outage.
- **Cause:** only an attempt that the client can repeat had an outage timeout. `BeginTransaction`, the gateway and an attempt whose token was taken
  retried their prewrite until the context ended, and kept their other locks.
- **Fix:** they roll back after 2.5 s without a leader, which exceeds a failover, if they hold a lock in a range that has one. `Commit` then waits without
  locks. It returns `ErrConflict` once the range serves, or `ErrUnavailable` at its deadline. No commit was sent, so the token resolves to "not committed".
- **Rejected without a run:** the 0.7 s of `RunTransaction`, which would fail commits in an ordinary failover. A new start timestamp, which would invalidate
  the token. Expiry of the locks, which needs the range of the primary.
- **Limit:** locks stay if the primary's range fails after the commit was sent, because the outcome is then unknown. A TiKV client decides on its own locks.
- **Cost:** such a commit now fails with a conflict after an outage above 2.5 s, even if no other writer was waiting. On real processes the hot key
  paused for 2.3 s in each of three runs, whose load began 0.2 s after the commit. The effect on throughput was not measured.
- **Tests:** `TestUnrepeatableTransactionThatWaitsForARangeReleasesAHotKey`, `TestCommitThatReleasedItsLocksIsUnavailableAtItsDeadline`,
  `TestCommitOutlastsAnOutageInWhichItBlocksNoKeyForLong`.
