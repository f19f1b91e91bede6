# Each failed attempt admitted a new call

- **Found by:** a model-run review.
- **Symptom:** after a stall, a client sent more attempts the more of them failed, and a busy hot key got every waiting batch again after each wait of 500 ms.
  Each of those locked a payer and rolled it back. The queue also started calls just before their deadlines.
- **Cause:** any failure but a store's rejection excluded a call from the limit for good, and its retries needed no budget. Calls that timed out counted as throughput, so the
  predicted wait was too short just when the cluster was slow.
- **Fix:** a call is excluded only while it waits, and each retry needs a token of its store, range or key. New calls wait behind those retries. Only successes are throughput,
  and a standing queue starts no call after half of its timeout. See [the design](../success-paid-retries.md).
- **Cost:** in a lasting overload, a call that has waited half of its timeout fails with `ErrOverloaded`, although it might have finished.
- **Tests:** those of `internal/admission/retry_gate_test.go` and `overload_test.go`. A test of a locked merchant on a whole cluster had 1.4 attempts for each commit,
  but only 1.6 without the budget on the later stores, and was removed.
