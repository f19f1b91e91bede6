# Slow witnesses kept a returning store out

- **Found by:** a model-run test of the [witnesses](old-meta-disk-votes.md), which caused it, and a model's review of the first fix.
- **Symptom:** while a member was down and the stores' syncs took 350 ms, no fence was lifted. After the first fix the same held for witness calls of 2.4 s,
  and a restarted store never registered.
- **Cause:** a request waits for up to two rounds, and each attempt had a fixed timeout: 1 s, and then 3 s. Every attempt was applied, and none was answered.
- **Fix:** after a timeout, a call to meta gets 12 s, and an update of fences 15 s unless the store must try a relay. A fence call to meta gets the 12 s
  at once: a repeat has an outdated version, so the next update would start over.
- **Limit:** by the code, an oracle bound is at most 3 s ahead of the clock, so timestamps need a quorum of witnesses whose two syncs take less than that. [A later fix](slow-witnesses-stop-timestamps.md) lifts that.
- **Cost:** a second lost request to meta, or a lost fence call of a starting store, is repeated after 12 s instead of 3 s. A dead or paused leader is
  detected as before. Not measured.
- **Tests:** `TestFenceIsLiftedDespiteSlowWitnesses`, `TestStoreReturnsWhileWitnessRoundsExceedTheCallTimeout`.
