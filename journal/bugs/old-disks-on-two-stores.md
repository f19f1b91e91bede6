# Old disks on two stores left a range unavailable

- **Found by:** a model's review of [the salvage](damaged-log-frame-retires-node.md).
- **Symptom:** two of a range's three stores returned on old disks, or with a damaged last log frame after a crash, and retired their ids. The
  range stayed unavailable although the third had every commit.
- **Cause:** a log position shows that a disk has lost syncs, but not which votes, entries and tombstones those held.
- **Fix:** after a graceful stop, a store saves each group's tombstone, term and log end in its fence record, which its next start replaces.
  With that record, an old disk is a salvaged log: it votes only for logs as recent, in a later term. The store resumes its id if a range
  has no quorum without it and the peers have every lost entry. One such store of the two suffices. The first version
  [retired after a repair](repair-prevents-resumption.md), and [counted lost entries as a copy](resumption-counts-lost-entries.md).
- **Fix for the last frame:** while no frame is waiting, the log writes an end marker with a summary of the last one, so that frame is salvaged. The
  marker is not synced. It is missing after a crash during the next write, after a power loss before its writeback, and above about 150 groups in the frame.
- **Rejected:**
  - Log ends in the heartbeats. They lag, so two stores can commit without the third after their last report. The third would be elected
    without that commit.
  - Resuming whenever the record exists. If only the newest disk has a commit, it would then count as old when the operator restores it.
- **Open:** if both stores crashed, nothing outside their lost disks tells whether they committed without the third in their last moments. A
  proof would need a record on a third node before each acknowledgement. [`perkv recover`](../lost-majority.md) ends the wait
  (`TestRangeWaitsBesideOldDisksOnTwoCrashedStores`).
  A store with over about 5,000 replicas, or one that stops while meta is down, saves no record. A store also retires if no other has the last entry of
  one of its ranges, as after all stores were stopped together under load.
- **Cost:** a graceful stop makes one more call to meta, for at most 0.5 s. Meta keeps up to 128 KiB for each stopped store. Beside an absent store,
  an old disk waits up to 30 s before it retires. A resumption causes an election in each range of the store. None of these was measured.
  The marker is one more 4 KiB write to the page cache. `BenchmarkAppend`, three alternating runs on a busy machine, CPU for each entry:
  130-164 µs before and 150-171 µs after with one entry in each sync, 1.29-1.46 µs and 1.19-1.45 µs with 256.
- **Tests:** those of `test/scenarios/old_store_majority_test.go`, and `TestFinalLogsRestoreTombstonesTermsAndEnds`. On real processes, graceful
  stops with old images and kills with damaged last frames each failed in one run before, and passed in 3 of 3 after.
