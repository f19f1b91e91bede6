# A repeated gateway commit asked for a retry while the first one committed

- **Found by:** a model-run reading of the gateway.
- **Symptom:** a second `CommitTransaction` that timed out behind the first got `UNAVAILABLE`, whose advice is to run a new
  transaction. The first then committed, so the advice paid twice.
- **Cause:** the wait for the transaction's slot returned its context's error.
- **Fix:** that wait ends the transaction anyway, so it returns `TRANSACTION_NOT_FOUND`, whose advice is `ResolveCommit`.
- **Not a bug:** a `BufferMutations` that its caller repeats may arrive after later mutations. The gateway never repeats one, and
  the documented step after a lost reply is to roll back.
- **Cost:** none.
- **Test:** `TestCallBehindARunningCommitAsksForNoRetry`.
