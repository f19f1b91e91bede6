# The token of a batch expired while its call was still running

- **Found by:** a model-run test of the Go client.
- **Symptom:** a client reached meta but no store for longer than the GC retention. `ExecuteBatch` returned `ErrCommitUnknown`, and
  `ResolveCommit` at once returned `ErrSnapshotTooOld`.
- **Cause:** the client held back GC at the batch's id only after the call had ended. A transaction has the hold of its snapshot.
- **Fix:** the hold starts when an attempt's outcome becomes unknown, and passes to the token without a gap.
- **Cost:** a waiting batch holds back GC, as an open transaction does.
- **Test:** `TestTokenOfABatchThatOutlastsTheRetentionResolves`.
