# A committed batch reached gRPC callers as `resource_exhausted`

- **Found by:** a model-run test of the gateway.
- **Symptom:** a batch with a 4 MiB value, or 128 batches of 33 KiB in one `ExecuteCalls`, committed and returned a code that
  the docs say to retry.
- **Cause:** the reply repeats the values, and gRPC libraries refuse a message above 4 MiB by default.
- **Fix:** a gRPC reply that reports a commit omits the values of batches until it fits, and then fails its largest reads
  with `TOO_LARGE`. The docs say that any error without a detail is an unknown outcome.
- **Cost:** a gRPC caller with a raised limit loses those values too. The Connect protocol, JSON included, is unchanged.
- **Tests:** `TestCommittedBatchFitsDefaultMessageLimit`, `TestLargeReadsDoNotHideCommitInExecuteCalls`.
