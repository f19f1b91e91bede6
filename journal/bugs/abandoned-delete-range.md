# An abandoned `DeleteRange` deleted rows that were committed later

- **Found by:** a model-run test of the TiKV front end.
- **Symptom:** a call timed out, its retry returned nil, and the first attempt then deleted new rows. So did a paused front
  end behind a load balancer.
- **Cause:** the request has no timestamp, and each of its transactions deleted whatever existed at a new one.
- **Fix:** the version of the region epoch is now a timestamp. client-go reloads its region at the start of each
  `DeleteRange` and sends that epoch, so the front end has a bound from within the call, however late the request arrives. It
  deletes only keys that existed at the bound and have no newer version. Another client may send a cached epoch, so a
  request that meets a newer row gets `EpochNotMatch`; only a retry with a later epoch may keep rows and succeed.
  `--timeout` now applies to each step, so a long deletion no longer restarts.
- **Failed attempt:** telling a newer version from a lock record by the conflict's timestamp. A hot key always had a version
  above the start timestamp, and the test with steady writes took 13 to 20 s instead of 2. The store now reports
  `has_newer_version`.
- **Second failed attempt:** shrinking the transaction at every conflict. Concurrent attempts then advanced a few keys at a time:
  15 rounds of 20,000 rows took 133 to 195 s instead of 25. It now shrinks only if the conflicting key still exists.
- **Other retried requests:** prewrites, commits, rollbacks, heartbeats and status checks name their transaction, and a split
  changes no row. The gateway's `BufferMutations` is not safe to repeat after a lost reply, which docs/gateway.md now says.
- **Remaining:** [hand-built requests](hand-built-delete-range.md).
- **Cost:** a timestamp for each region look-up, and a second key-only scan for each transaction. A row that is written
  during the call may stay. client-go rejects a lower epoch, so restart clients after a downgrade of the front end.
- **Tests:** `TestDelayedDeleteRangeKeepsLaterRows`, `TestDeleteRangeWithCachedEpochSucceedsOnlyAfterReload`,
  `TestDeleteRangeFinishesDuringSteadyWrites`.
