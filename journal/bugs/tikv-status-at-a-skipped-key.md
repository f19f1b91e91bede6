# Open: a TiKV status query at a skipped key reports a commit as rolled back

- **Found by:** a model-run test of [the documented recipe](tikv-recipe-wrong-primary.md), which now queries the primary.
- **Symptom:** a transaction inserts and deletes `a`, sets `b` and commits. `GetTxnStatus` at `a` returns the commit timestamp 0.
- **Cause:** client-go sends at most a check for that key, so it has no lock and no record. The query takes it for a primary whose prewrite has not arrived, and rolls that back.
- **No fix is possible in perkv.** With the flag `NewlyInserted`, client-go sends nothing about `a`. Take two runs. In one, the transaction is that above. In the other, it has the primary `a` and the secondary `c`, and its client
  has crashed after the prewrite of `c`. The range of `a` has the same records in both, and receives the same request: the key, the start timestamp, and `rollback_if_not_exist`. In the second run it must roll back, or the lock of `c` stays for ever.
  Only the records of other ranges differ. They are indexed by key, so telling the runs apart reads every range for each absent primary, and one unavailable range would block every reader of an orphaned lock. The query's parameter is
  the primary key, and the caller has passed another.
- **Attempt:** with the flag `PresumeKeyNotExists`, client-go sends a check for `a`. The front end turned that check into a lock that requires absence, and the test passed. The change was removed: client-go leaves checked keys out of its commit, so
  each such transaction would leave a lock until a writer or GC resolves it. Such locks use the stores' lock memory, and tie the key to the range of the primary, as [those of sequenced rows](sequenced-rows-stay-locked.md) did. It also leaves the other flag as it is.
- **Test:** `TestStatusAtAnInsertedAndDeletedKeyIsNoRollback` is an expected failure.
