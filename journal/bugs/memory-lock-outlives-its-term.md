# A memory lock of an earlier term hid a committed write

- **Found by:** a model-run review of [one-phase commits](../fast-path.md). No release has the bug.
- **Symptom:** a read returned the old value of one key of a committed transaction, and the new value of another.
- **Cause:** a one-phase commit holds its memory locks until the oracle responds. If its store lost the leadership and regained it meanwhile, those
  locks hid the replicated locks that the other leader had accepted. When the memory lock ended, the reader took the lock below it for one that was
  applied after the read had arrived, and ignored it.
- **Fix:** a leader removes the memory locks of earlier terms before it serves, and rejects a late evaluation that would add one.
- **Tests:** `TestMemoryLockOfAnEarlierTermHidesNoCommittedSecondary` failed 15 of 15 runs before the fix, with a point read and a scan, for a transaction and a
  batch. `TestMemoryLockEndsWithItsTerm` covers the late evaluation.
