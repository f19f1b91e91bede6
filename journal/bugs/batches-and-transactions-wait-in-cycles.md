# Batches and transactions on the same keys waited in cycles

- **Found by:** a model-run test of [the fix for overlapping batches](overlapping-batches-livelock.md), on real processes.
- **Symptom:** 32 callers of `ExecuteBatch` and 32 of `RunTransaction`, each with 8 of 60 keys, committed 11 to 15 times a second, and up to
  28% of the transactions missed 10 s. Transactions alone reached 86/s.
- **Cause:** a transaction never asked a younger batch to yield. It waited for a part of the batch's TTL, which reaches 1.25 s, while its own
  reservations last about 50 ms.
- **Fix:** a transaction requests a yield too. The home yields only if no batch that uses the key is ready, so groups and transactions still
  alternate on a hot key.
- **Result:** 501 batches and 505 transactions in 10 s on 3 real stores. The slowest call took 1.1 s.
- **Remaining:** a transaction cannot be asked to yield, so an older writer waits for a quarter of its TTL, as between two transactions.
- **Cost:** one field in wire 3.
- **Test:** `TestOverlappingBatchesAndTransactionsMakeProgress`.
