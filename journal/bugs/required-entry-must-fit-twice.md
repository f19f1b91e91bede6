# A full follower refuses a required entry that fits only once (open)

- **Found by:** a model-run test of [the fix for required backlogs](full-follower-refuses-a-required-backlog.md).
- **Symptom:** on real processes, a store with 5 MiB left, ballast included, missed one value of 3 MiB. After a crash of the leader, the range served no
  read. It did if the store had missed 64 values of 48 KiB instead.
- **Cause:** an append above 64 KiB must fit twice, because the log keeps an entry until its table is written. A backlog travels in appends of 128 KiB,
  so this concerns a larger entry, or a store with less than 256 KiB. Once the leader has truncated its log, the store needs a snapshot,
  which [may not fit either](lagging-store-stays-full.md).
- **Failed attempt:** admitting a required append that fits once, with 64 KiB to spare. In simulation the range then served reads in 16 of 16 runs,
  instead of 4 of 8. But the store had no space left for the flush, and another range refused writes and deletes in 12 of 16 runs, instead of 2 of 8.
  The refusal affects one range, and leaves the store able to flush.
- **Rejected:** accepting a prefix of an append. It cannot divide an entry, and would gain only the last 256 KiB.
- **Rejected, without an implementation:** acknowledging the entry, and applying it only once its table fits. The unapplied entry pins every later segment of the
  shared log, so the other ranges' appends would take the remaining space and stop the store. A [relocation](damaged-replica-pins-the-log.md) does not
  help, because the copy is written before the original is released, which needs the space twice again.
- **Not applicable:** [discarding a replica](../discarded-replicas.md) to make space. It needs a majority without this store, and the fault is that there is none.
- **Possible fix:** that deferral, with a log that can release the segments after a pinned one. Recovery and salvage require consecutive segments today.
- **Cost:** none.
- **Test:** `TestFullFollowerAcceptsARequiredEntryThatFitsOnce` is the expected failure.
