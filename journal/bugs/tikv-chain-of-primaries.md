# A transaction whose primaries formed a chain committed partially

- **Found by:** the author of [the fix for cyclic primaries](cyclic-primaries.md), as its cost.
- **Symptom:** hand-built prewrites give `a` the primary `b`, and `b` and `c` the primary `c`. After a read of `a`, the commit of `c` succeeds and writes only `b` and `c`.
  client-go and the Go client send no such prewrites.
- **Cause:** the store of `a` rolls its lock back when `b` answers that it is no primary, and the real primary never learns that.
- **Fix:** that answer names the lock's primary, and the store follows the chain. It rolls back only at a cycle, which has no key that could commit it.
- **Test:** `TestChainOfPrimariesCommitsAllKeysOrNone`, formerly an expected failure. `TestLocksWithCyclicPrimariesExpire` covers the cycle.
- **Cost:** an optional field of the error. A store of 469ac2b4 names no primary, so the bug lasts until every store is upgraded.
