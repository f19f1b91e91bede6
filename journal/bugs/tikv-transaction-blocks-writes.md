# One TiKV transaction blocked all writes for ten minutes

- **Found by:** a model-run test with 450,000 rows from client-go, on stores with 512 MiB.
- **Symptom:** no write of any client succeeded until the safe point passed the transaction.
- **Cause:** its own locks filled the lock memory. The front end answered `ServerIsBusy`, which client-go retries for ten minutes
  while its heartbeats keep the locks alive.
- **Fix:** after the front end's own retries, the refusal of a large transaction is a key error, so client-go rolls back. Small
  transactions have [their own share](large-transactions-starve.md) meanwhile.
- **Cost:** a large TiKV transaction fails, like a native one, if a store refuses it for about 4 s.
- **Test:** `TestTransactionBeyondTheLockMemoryFailsAndBlocksNoSmallWrite`.
