# A failed one-phase commit left its locks for 3 s

- **Found by:** a model-run test of the TiKV front end.
- **Symptom:** after a write conflict on one key, writers of the other key waited for the TTL.
- **Cause:** client-go assumes that a failed one-phase prewrite wrote nothing, but the front end divides it among ranges. A
  rollback that listed an invalid key also failed for the valid ones.
- **Fix:** the front end rolls such a prewrite back, and a rollback skips invalid keys.
- **Cost:** one more write before that error.
- **Tests:** `TestFailedOnePhaseCommitLeavesNoLock`, `TestRollbackWithInvalidKeyLeavesNoLock`.
