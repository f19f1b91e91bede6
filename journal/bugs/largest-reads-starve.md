# The largest reads starved while a store was short of reply memory

- **Found by:** a model's review of [the bound on replies](large-reads-exceed-memory.md); a test then reproduced it.
- **Symptom:** in a steady overload, 9% of the attempts for 1 MiB succeeded, and none of those for 5 MiB.
- **Cause:** every waiter timed out after 1 s, so it reached the first position just before its timeout. A large one needed several
  releases, left before them, and gave the collected bytes to the next ones.
- **Fix:** 1 s limits only the wait for the first position, so the chance of an attempt no longer depends on its size.
- **Cost:** the first waiter may wait 5 s more, and its reply may then be built for a caller that has already retried.
- **Test:** `TestLargeReplyGetsMemoryBesideAnOverloadOfSmallerOnes`.
