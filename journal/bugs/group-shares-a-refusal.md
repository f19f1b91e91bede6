# A range that refused one batch failed or stopped its whole group

- **Found by:** a model-run test of full disks. The case of overload came from a review of the other error codes.
- **Symptom:** batches on a hot key in a healthy range got `ErrDiskFull` while other batches on that key also wrote to a full range:
  1,961 of 4,419 on real processes. If that range refused prewrites for overload instead, the hot key committed nothing.
- **Cause:** a group is one transaction, and each member got its error. After a timeout the members retried together, and reservations,
  which keep an unreachable key out of groups, do not check space or capacity.
- **Fix:** `ErrDiskFull` and `ErrOverloaded` of a group with several members make them retry. The route records the refusal until a prewrite
  that is not only deletes succeeds. Meanwhile each batch with a key there first sends a dry run of its own prewrite (`is_dry_run`),
  at most 128 at a time for each range. A full disk fails the batch only if its conditions hold, so a repeated transfer still finds its ledger entry.
- **Other codes:** conflicts, routing errors and refused ids were already retried. An unknown outcome is that of every member. `CODE_TOO_LARGE`
  of a shared reservation reaches other batches too, but they then run as transactions, with the same result.
- **Rejected on paper:** only retrying the other members, since new batches would abort every group. Caching the error, which depends on the size
  and the kind of a write.
- **Cost:** one more field in wire format 3; a store without it refuses the dry run's `start_ts` of 0, which the batch ignores. One look-up in the
  route cache for each key, and one more round trip for a batch on such a range. Not measured.
- **Tests:** `TestFullRangeFailsOnlyTheBatchesThatGrowIt`, `TestBatchesOnAnOverloadedRangeDoNotStopAHotKey`. `TestBatchesResumeWhenAFullRangeHasSpace`
  and `TestWaitingBatchesSendFewDryRuns` bound the dry runs.
