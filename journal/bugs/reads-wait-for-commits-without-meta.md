# Open: without meta, reads wait for each queued one-phase commit

- **Found by:** a model-run tester, on real processes.
- **Symptom:** 32 transactions with one primary key commit just after meta has lost its majority. An open snapshot's reads of their other keys took 33 to 38 s, against a promise of 2 s.
- **Cause:** all commits pass `waitForOracle` before the first fetch fails. Each then holds the primary's latch for a whole timeout of the oracle, and the readers' status queries queue behind them.
- **Fix:** none yet. Under the latch, `fetchTimestamps` should fail at once while `isOracleUnavailable` is set.
- **Test:** `TestReadsWithoutMetaDoNotWaitForEachQueuedCommit` is an expected failure. Its control has distinct primary keys.
