# Batches that waited for an unavailable range slowed the batches of healthy keys

- **Found by:** a model-run test of batches.
- **Symptom:** 50 batches/s each had three of 20 healthy wallets and one key in a range without a majority. Batches on those wallets alone fell from
  1,232 to 34 commits in 3 s, on real processes.
- **Cause:** every attempt reserved the healthy keys and held them for a TTL while it waited for the other. It kept its priority, so it was the oldest.
- **Fix:** a batch waits for a range that its store knows to have no leader before it reserves anything, by the
  [dry run](group-shares-a-refusal.md) of its prewrite. This replaces the [reservation of blind writes](blind-writes-stop-hot-key.md) to such a range.
- **Limit:** batches that arrive before the store has met the failure still hold their keys for one TTL.
- **Cost:** a batch that arrives during a change of leader takes one more round trip for each affected range. On real processes of a busy
  machine, the longest batch after a pause of a store took 1.1 to 1.9 s with the fix and 1.1 to 2.1 s without, in 16 pauses each.
- **Test:** `TestBlockedBatchesDoNotDelayOverlappingBatches`.
