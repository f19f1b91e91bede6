# Blocked batches repeated their wait in the store

- **Found by:** `TestBlockedBatchesDoNotThrottleTheirClient`, which failed in about one run of 15.
- **Symptom:** one second after a range had failed, a client's calls to healthy ranges took up to 60 ms.
- **Cause:** a batch waits 100 ms in its store for a range without a leader, and should then wait in its client. The store took that failure for a
  reason to retry, until the batch expired. Large batches filled its budget meanwhile, and its rejections lowered the client's limit.
- **Fix:** the store returns the batch after the first wait. The slowest call then took 20 ms in 18 of 18 runs.
- **Cost:** none.
- **Test:** the one that found it.
