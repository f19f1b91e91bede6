# A declined transfer was paid by its first attempt

- **Found by:** a model-run review of docs/payments.md, where only a paragraph warned of it.
- **Symptom:** a repeat was declined for insufficient funds while the first attempt was in flight. That attempt paid once
  funds arrived.
- **Cause:** a declined batch writes nothing, so nothing excluded the first attempt.
- **Fix:** `settleTransfer` inserts a cancellation record before every decline. See [the related
  bug](paid-transfer-reported-unpaid.md) for the cost.
- **Test:** `TestDeclinedTransferNeverPaysThroughDelayedAttempt`.
