# The documented continuation of `ScanPage` dropped a transaction's writes

- **Found by:** a model-run test of the gateway.
- **Symptom:** page 1 had the debit of the transaction, and page 2 lacked its credit.
- **Cause:** the docs and the .proto file said to continue with `read_ts`, which replaces `transaction_id` in a oneof.
- **Fix:** both say to repeat `transaction_id`. The gateway is unchanged: a read at that `read_ts` is a valid snapshot read,
  which must not show uncommitted writes.
- **Cost:** programs that followed the former text must change.
- **Test:** `TestDocumentedScanPageContinuationReadsOwnWrites`.
