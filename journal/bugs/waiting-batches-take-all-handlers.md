# Waiting batches took every handler of a store

- **Found by:** a model-run review of the store's limits.
- **Symptom:** with `--memory-limit 512MiB` and 12,000 callers whose batches waited, a transaction on an unrelated key took up to 2 s, on real processes.
  In virtual time the store refused the prewrite of a transaction that had read.
- **Cause:** batches in the queue of a home are exempt from admission control, and a store admits 16,384. At that memory limit it has 8,192 handlers, which
  reads, reservations and prewrites, also those that the batches wait for, need too.
- **Fix:** batches have a budget of handlers and request bytes of their own, of the same size.
- **Cost:** the worst case has one more budget of memory. The store's resident memory in that run was 260 to 270 MiB instead of 213 MiB.
- **Test:** `TestWaitingBatchesLeaveHandlersForTransactions`.
