# A gateway transaction deadlocked if it wrote during its own scan

- **Found by:** a model-run test of the gateway.
- **Symptom:** with 500,000 rows, each `BufferMutations` between two messages of `ScanRange` failed after 10 s.
- **Cause:** the scan kept the transaction's slot while flow control blocked its send.
- **Fix:** the scan releases the slot during each send. It has already listed the writes that it shows. If the transaction
  ends meanwhile, the stream fails with `TRANSACTION_NOT_FOUND`.
- **Cost:** a send that blocks for `--idle-timeout` counts as idle time.
- **Test:** `TestTransactionWritesAndCommitsDuringItsScan`.
