# Blocked batches fill their store's budget for batches (open)

- **Found by:** a model-run test of [the fix for blocked batches](blocked-batches-hold-healthy-keys.md), on real processes.
- **Symptom:** batches that wait for a range without a majority occupy the store of their home key. From 8,192 to 16,384 of them, or 32 to 256 MiB,
  by `--memory-limit`, it refuses batches on healthy keys too. With 1,000 blocked batches/s for 12 s, 344 of 1,601 healthy ones failed. With 100 blocked
  batches/s of 100 KB, latency rose to 2 s, probably because each retry sends the batch again, and 15 to 18 of 801 transactions missed that deadline.
- **Cause:** each attempt waits in the store for 1 to 2 s, and the store cannot tell a healthy batch from a blocked one when it refuses it.
- **Done:** transactions [have their own handlers](waiting-batches-take-all-handlers.md). The refusal also
  [throttles the client](blocked-batches-throttle-their-client.md); the figures above are from the attempt to end that.
- **Not tried:** a lower limit for blocked batches. Their retries would use up the client's budget sooner, and so fail calls in an ordinary failover under load.
  Letting the client wait for the range before it sends the batch again.
- **Cost:** none.
- **Test:** `TestBlockedBatchesLeaveRoomForHealthyBatches`, an expected failure.
