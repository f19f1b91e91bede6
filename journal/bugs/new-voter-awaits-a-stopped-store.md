# A new voter waited for a store that had stopped gracefully

- **Found by:** the [restart search](../restart-search.md).
- **Symptom:** voter S of three stops gracefully. Another replica moves to N, which crashes within a second and restarts. The range had no leader until S started, or was declared lost.
- **Cause:** a stopping store fenced only the peers that it monitored, and N had not yet fenced S.
- **Fix:** it fences every store that meta lists, and repeats that if the response names a new one. That needs no new rule or field, so it also works during an upgrade.
- **Rejected:** skipping S without a fence would drop the position that detects an old disk of N. A flag for "every other store" would keep the record small, but needs a gate.
  [Recorded voters](../recorded-voters.md) do not help: a move can end before any store has fenced S.
- **Limit:** a store that first joins after the stop has no such fence. It fences S itself once meta lists S as down, or 0.8 s after they share a range.
- **Test:** `TestNewVoterDoesNotAwaitAStoreThatHadStoppedGracefully` was an expected failure. The kind `range-outage` of the search no longer excuses a crash within 5 s of a graceful stop.
- **Cost:** the record of a stopped store has one fence for each store, of about 30 bytes, as the records of the others already had against it. By that count, 60 stopped stores add about 100 KB to meta's state until they start.
