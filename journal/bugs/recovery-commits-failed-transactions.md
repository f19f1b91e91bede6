# A recovery committed transactions that had failed
- **Found:** by a model-run tester on real processes. A leader was cut off for 0.3 s and killed, its followers took over and were then lost.
- **Symptom:** 1 to 6 transfers that had returned `ErrConflict` existed afterwards, and their tokens resolved as committed. The report called them unverified, which invites a repair.
- **Cause:** the rebuild applied the end of the deposed leader's log, which a later term had replaced.
- **Fix:** each leader reports the index of its term's first entry, and meta's directory keeps the last 8 for each range. The rebuild drops the entries from such an index on.
  It applies the others, and the report lists the commits above the commit index as `unconfirmed_transactions`.
- **Rejected:** dropping the end of the log if meta has seen a later term. That term's leader may have kept the entries, which are then acknowledged.
- **What no fix can remove:** the directory is in memory, and a new leader may be lost before it reports. The survivor's log is then the same whether an entry was
  acknowledged or replaced, so the operator decides from the list.
- **Test:** `TestEntryIsDroppedOnlyOnProofOfAnotherTerm`, for a replaced entry, a kept one, and one without proof.
- **Cost:** one number in a range's report, and up to 8 entry ids for each range in meta's memory.
