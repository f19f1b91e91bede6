# A client that had been paused gave new batches ids as old as the pause

- **Found by:** a model-run test of histories, on real processes.
- **Symptom:** after a pause above the GC retention, new `ExecuteBatch` calls returned `ErrCommitUnknown` within 110 ms, with a token that had already expired.
  It showed after 3 of 8 pauses.
- **Cause:** the age of prefetched timestamps counted from the processing of the oracle's reply, which had waited in the socket.
- **Fix:** they are also discarded 1 s after their request. On real processes, none of 12 pauses then showed the bug.
- **Rejected without a run:** counting the 50 ms of a group's start timestamp from the request too. A longer round trip would then disable the prefetch.
- **Elsewhere:** the client's hold already counts from its request. The TiKV front end's cached safe point does not, but the stores enforce their own.
- **Limit:** a call that is in flight during such a pause still has a [token that expires](commit-token-expires.md).
- **Cost:** one more oracle request after a reply that took over 1 s. Not measured.
- **Test:** `TestPrefetchedIDAgesFromItsRequest`.
