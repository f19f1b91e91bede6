# A gateway batch that read large values could fail with `TOO_LARGE` after a conflict

- **Found by:** a model's reading of the batch fallback; a test with a small budget then reproduced it. It was not shown on real processes.
- **Symptom:** a batch whose values fit the read budget failed with "the values of one call exceed".
- **Cause:** such a batch runs as a transaction, and the call stayed charged for the reads of every attempt.
- **Fix:** each attempt discards the charge of the one before.
- **Cost:** none.
- **Test:** `TestRetriedBatchIsChargedForOneAttempt`.
