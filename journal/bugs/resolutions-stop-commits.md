# Concurrent ResolveCommit calls stopped other commits

- **Found by:** a model-run fault test with little CPU, which saw it once after an outage.
- **Symptom:** with the cluster on 2 cores, 19,500 calls for transactions with one primary key stopped all commits on that key for
  24.9 s. The same number for batches stopped them for 1.0 s.
- **Cause:** each rollback holds the key's latch for one replication, and the latch serves requests in order. Stores never refuse a
  resolution for load, so the calls also made the store refuse new work, and each attempt that timed out joined the queue again.
- **Fix:** a client sends at most 1,024 resolutions to a range, and 8 for one primary key. The others wait in order, and an
  unavailable range delays no other. Batches need no limit for each key, because they already share one replication.
- **Result:** the longest gaps between commits were 184 and 133 ms, in one run each. The resolutions took 27.7 s instead of 25.4 s,
  and 0.9 s instead of 1.3 s.
- **Limit:** the bounds apply to each client, so a key's queue still grows with the number of clients.
- **Cost:** resolutions for one primary key took 9% longer in that run.
- **Test:** `TestConcurrentResolutionsDoNotStopCommits`.
