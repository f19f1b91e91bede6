# Blocked batches fill their store's budget for batches

- **Found by:** a model-run test of [the fix for blocked batches](blocked-batches-hold-healthy-keys.md), on real processes.
- **Symptom:** batches that wait for a range without a majority occupy the store of their home key. From 8,192 to 16,384 of them, or 32 to 256 MiB,
  by `--memory-limit`, it refuses batches on healthy keys too. With 1,000 blocked batches/s for 12 s, 344 of 1,601 healthy ones failed. With 100 blocked
  batches/s of 100 KB, latency rose to 2 s, probably because each retry sends the batch again, and 15 to 18 of 801 transactions missed that deadline.
- **Cause:** each attempt waits in the store for 1 to 2 s, and the store cannot tell a healthy batch from a blocked one when it refuses it.
- **Done:** transactions [have their own handlers](waiting-batches-take-all-handlers.md). The refusal also
  [throttles the client](blocked-batches-throttle-their-client.md); the figures above are from the attempt to end that.
- **Fix:** the client sends no batch while one of its ranges is known to have no leader. It waits for a status request that a quorum
  confirms, at most 128 for each range, outside its limit on calls. It learns of the failure from its own [fast path](../fast-path.md), or
  checks every range of a batch after a store has answered `CODE_UNAVAILABLE`. A store gives that answer after 100 ms without a leader,
  instead of 1 to 2 s. A batch that ends during the wait has sent nothing, so its error is `ErrUnavailable`, not `ErrCommitUnknown`.
- **Cost:** one more round trip to each range for the batches that follow a change of leader. A client of the previous release resends a
  blocked batch more often.
- **Tests:** `TestBlockedBatchesLeaveRoomForHealthyBatches`, which was an expected failure, and `TestBatchToARangeWithoutAMajorityIsUnavailable`.
