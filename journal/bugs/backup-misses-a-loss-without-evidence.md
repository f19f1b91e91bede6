# A backup missed a loss of which meta had no evidence

- **Found by:** a model's review of [the attestation](backup-splices-two-histories.md), and then shown in virtual time.
- **Symptom:** the stores returned to an image that was newer than their last log positions in meta. The backup continued without a gap, and restored a lost credit beside later commits: a sum of 330 against 300.
- **Cause:** only meta attested the history, and meta had kept its disk.
- **Fix:** the backup's own content is evidence too. A return to an image loses the newest commits of a range first. The uploader keeps the 8 newest keys of its log and the 4 newest of each range, with checksums of their values,
  also in the end record. It reads the former at its cursor after each read of changes. It reads those of a range when it starts, and when another process or term serves that range, which each page of changes now shows.
  A difference starts a new history, as a failed attestation does.
- **The first version** had only the 8 keys. It missed a loss in a range that did not have them, and one that ended with deleted outbox rows, which the image lacks too. Each range therefore also keeps its newest value. If that
  has been deleted, it is read at its commit timestamp, unless GC has passed that.
- **Options:**

  | Option | Why not |
  | --- | --- |
  | Read the keys of every range after each read of changes | It costs a request for each range, ten times a second. |
  | Read them only after a failed request | A store can restart while the uploader waits for its storage. |
  | Compare the term alone | Old disks can repeat it. |
  | Look up the newest version, through the feed | It would notice a write of an equal value, but GC passes that version in an idle range, and each look-up counts as a lagging consumer. |

- **What needed care:** the end record can lag the log by an object, whose writes would then look like a loss. A resuming uploader reads the objects in between. A split can change a key's range during the selection,
  so whether a write is its key's newest never depends on the ranges.
- **Still open:** a loss that leaves those keys unchanged (`TestLossBeforeRewritesOfEqualValuesCausesAGap`, an expected failure), or of commits that only a base has. The same holds beyond the 4,096 newest of those keys, or about 200
  across a restart of the uploader, and for a store of 469ac2b4, which shows no term. Any bounded sample has such a remainder: only a comparison of all changes since an unknown image has none, and GC may have passed them. The fault needs old disks on
  every holder of a commit, which the fault model excludes.
- **Cost:** one read of up to 8 keys for each poll that has changes, up to 5 keys for each change of a leader, 8 bytes for each range and poll, and up to 48 KiB in the end record. Selecting the keys takes 9 ms for a batch of 10,000 changes
  in 1,024 ranges (`BenchmarkAddChangesOf1024Ranges`). The lag shows no cost beyond its noise, in alternating runs of `scripts/bench-backup.sh BINARY backup --wallet-count 20000 --warmup 1s --duration 8s --rate 1000` on three busy cores. No higher rate was measured.

  | Build | Median lag, s | Highest lag, s | CPU time of the uploader, s |
  | --- | --- | --- | --- |
  | 469ac2b4, without a check | 1.02, 1.69, 1.35 | 1.73, 1.95, 2.18 | 0.3, 0.4, 0.3 |
  | The first version | 1.32, 1.20, 1.47 | 2.23, 2.09, 2.49 | 0.4, 0.4, 0.3 |
  | With each range | 1.28, 1.34, 1.71 | 1.76, 1.92, 2.03 | 0.5, 0.5, 0.4 |

- **Test:** `TestStoresThatReturnToAnImageCauseAGapAndANewBase`, `TestLossThatLeavesTheNewestKeysUnchangedCausesAGap`. `TestOutdatedEndRecordCausesNoGap`, `TestNewLeaderAfterGCHasPassedADeletedRowCausesNoGap` and
  `TestLastWritesMarkExactlyTheReplacedChangesUnderChangingRanges` check for false gaps.
