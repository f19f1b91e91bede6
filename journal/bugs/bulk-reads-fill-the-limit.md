# Bulk reads of an unavailable range stopped a client's other calls

- **Found by:** a model-run tester, on real processes. 469ac2b4 has it too.
- **Symptom:** 1,500 calls of `GetValues` with 257 keys waited for a range without a majority. The client's batches for healthy ranges then failed with `ErrOverloaded` for 6 to 9 s at a time. With 256 keys none failed.
- **Cause:** bulk reads were exempt from the retry budgets, because stores throttle them. No store throttles the read of an unavailable range, so each call kept resending its keys, and counted against the client's limit.
- **Fix:** only the retry of a rejection is exempt. After any other failure, a bulk read waits as a small one does.
- **Cost:** like a small read, it can fail with `ErrOverloaded` if the queue of that range is full.
- **Test:** the case `bulk read` of `TestCallsToAnUnavailableRangeDoNotFillTheLimit`, which failed without the fix.
