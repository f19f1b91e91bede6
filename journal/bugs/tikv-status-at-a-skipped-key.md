# Open: a TiKV status query at a skipped key reports a commit as rolled back

- **Found by:** a model-run test of [the documented recipe](tikv-recipe-wrong-primary.md), which now queries the primary.
- **Symptom:** a transaction inserts and deletes `a`, sets `b` and commits. `GetTxnStatus` at `a` returns the commit timestamp 0.
- **Cause:** client-go sends at most a check for that key, so it has no lock and no record. The query takes it for a primary whose prewrite has not arrived, and rolls that back.
- **Fix:** none yet. A record for each checked key would cost a write, and would not cover a key for which client-go sends nothing.
- **Test:** `TestStatusAtAnInsertedAndDeletedKeyIsNoRollback` is an expected failure.
