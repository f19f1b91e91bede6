# A paused client committed half a transfer after a recovery
- **Found:** by a model-run tester on real processes, who paused an application between its prewrites and its commits during `recover apply`.
- **Symptom:** `Commit` returned nil, and only the primary's row existed. 35 to 86 transfers in each of 5 runs, none of them in the report.
- **Cause:** only the lost stores had the secondary's lock. Nothing told the primary's range so, and the search ran once, before the commit.
- **Fix:** meta records a [fence timestamp](../recovery-report.md#the-fence). Every store rejects the prewrites and the commit of a transaction that started up to it,
  and `apply` resolves their locks before it searches.
- **A second bug, found by an existing test once `apply` resolved locks:** a store had cached "committed" from the lost history, and applied that to the
  surviving primary lock for ever, without success. The cache's key now includes the fence.
- **Tests:** `TestTransactionFromBeforeARecoveryDoesNotCommit`, `TestOnePhaseCommitFromBeforeARecoveryIsRejected`, `TestTransactionWhosePrimaryCommitIsLostIsReported`.
- **Cost:** one atomic load for each prewrite and commit. Every transaction in flight fails once with `ErrConflict`, also in ranges that lost nothing. `apply` waits for one
  more heartbeat, and needs cluster version 3.
