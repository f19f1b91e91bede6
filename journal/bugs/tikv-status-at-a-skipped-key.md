# Open: a TiKV status query at a skipped key reports a commit as rolled back

- **Found by:** a model-run test of [the documented recipe](tikv-recipe-wrong-primary.md), which now queries the primary.
- **Symptom:** a transaction inserts and deletes `a`, sets `b` and commits. `GetTxnStatus` at `a` returns the commit timestamp 0.
- **Cause:** client-go sends at most a check for that key, so it has no lock and no record. The query takes it for a primary whose prewrite has not arrived, and rolls that back.
- **No fix is possible in perkv.** The query names only a key and a start timestamp. For a key of which client-go has sent nothing, the store has the same records as for the primary of a client that has crashed before
  that prewrite. There it must roll back, or the other locks stay for ever. No index tells whether the transaction has committed elsewhere, and a search of all ranges for each absent primary would let one unavailable range block
  every reader of an orphaned lock. A record for each checked key would cost a write, and cover only the keys that client-go checks.
- **Test:** `TestStatusAtAnInsertedAndDeletedKeyIsNoRollback` is an expected failure.
