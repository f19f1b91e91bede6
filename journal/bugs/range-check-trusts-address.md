# `range check` passed a dead store's replica

- **Found:** by a model-run test on real processes.
- **Symptom:** after a voter had moved to the address of a dead one, the check called the range consistent. It also failed for up
  to 5 s after a store had changed its address, and skipped the first range after a split at `\x00`.
- **Cause:** the leader ignored the node id in the answer, and used cached addresses. The command replaced the empty start key with
  `\x00`.
- **Fix:** the leader fetches the addresses first, and compares the id. The commands route by the empty key.
- **Cost:** one call to meta for each checked range, which waits up to 2 s if meta is down.
- **Tests:** `TestRangeCheckFailsForADeadStoreWhoseAddressIsTaken`, `TestRangeCheckStartsBelowASplitAtTheLowestKey`.
