# A store in a crash loop counted as up

- **Found:** by a model-run test on real processes.
- **Symptom:** a store with an unreadable log segment failed every 2 s. `status` had no problem, nothing was repaired, and the next
  failure made half of the ranges unavailable.
- **Cause:** a store registers before it opens its files, and meta took each registration for a sign of life.
- **Fix:** only heartbeats end the silence of an existing id. Three consecutive runs of less than 10 s are also a crash loop, which is
  reported, and repaired once the repair delay has passed since the first of them.
- **Cost:** the repair delay of a restarting store counts from its last heartbeat. A new meta leader counts the short runs anew.
- **Test:** `TestStoreInACrashLoopIsReportedAndRepaired`.
