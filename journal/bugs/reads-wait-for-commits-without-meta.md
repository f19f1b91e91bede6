# Without meta, reads waited for each queued one-phase commit

- **Found by:** a model-run tester, on real processes.
- **Symptom:** 32 transactions with one primary key commit just after meta has lost its majority. An open snapshot's reads of their other keys took 33 to 38 s, against a promise of 2 s.
- **Cause:** all commits pass `waitForOracle` before the first fetch fails. Each then holds the primary's latch for a whole timeout of the oracle, and the readers' status queries queue behind them.
- **Fix:** under a latch, the fetch of a commit timestamp fails at once while `isOracleUnavailable` is set. The retry waits for the oracle before its latches. A commit also leaves the latch's queue at its [deadline](../deadlines.md).
- **Cost:** the commits that are queued when the oracle fails are repeated once.
- **Test:** `TestReadsWithoutMetaDoNotWaitForEachQueuedCommit`. Its control has distinct primary keys.
