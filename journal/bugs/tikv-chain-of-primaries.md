# Open: a transaction whose primaries form a chain commits partially

- **Found by:** the author of [the fix for cyclic primaries](cyclic-primaries.md), as its cost.
- **Symptom:** hand-built prewrites give `a` the primary `b`, and `b` and `c` the primary `c`. After a read of `a`, the commit of `c` succeeds and writes only `b` and `c`.
  client-go and the Go client send no such prewrites.
- **Cause:** the store of `a` rolls its lock back when `b` answers that it is no primary, and the real primary never learns that.
- **Fix:** none yet. The store could follow the chain, and roll back only a cycle.
- **Test:** `TestChainOfPrimariesCommitsAllKeysOrNone` is an expected failure.
