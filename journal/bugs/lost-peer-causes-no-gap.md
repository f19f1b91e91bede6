# A continuous backup kept a commit that the cluster had lost with a peer

- **Found by:** the author of [the attestations](backup-splices-two-histories.md), as their limit.
- **Symptom:** two stores held a commit, and the backup stored it. One was declared lost, and the other returned without its last syncs. The log continued, so a restore or a standby had the
  lost commit beside later ones that contradict it.
- **Cause:** only incidents with evidence of a loss caused a gap. `peer_lost` has none: it loses a commit only if a second disk is old.
- **Fix:** meta rejects the attestation after a `peer_lost` incident with ranges too. The incident has `first_uncertain_ts`, from the `complete_ts` of the store's checkpoints. The uploader compares its log with the
  cluster's changes from then on, and the newest base with its snapshot if that is later. If they are equal, it continues. Otherwise, or if it cannot compare them, it leaves a gap. An unfinished base starts again.

  | Option | Why not |
  | --- | --- |
  | A gap at every such incident | One lost disk after a power loss would end every standby, although nothing is lost. |
  | Comparing the whole state | It reads a base and a day of log, and needs memory for each changed key. |
  | Comparing from the GC safe point | Nothing proves that a lost commit is above it, and a long retention makes the comparison as long. |

- **Test:** `TestIncidentOfALostPeerCausesAGap` loses a real commit that the log or the base holds. It fails without the rejection, and without either comparison.
  `TestLostPeerThatLosesNoCommitCausesNoGap` and `TestLostPeerWithoutABoundCausesAGapOnlyForRanges` check for false gaps.
- **Cost:** the log pauses for the comparison, which reads the changes since the checkpoint or the last idle mark: by their intervals, up to about 6 minutes of them. A shorter GC retention, or a store of 469ac2b4, can cause a false gap.
  The incident has one more optional field.
- **Open:** that false gap ends a standby. It also follows if the backup lags by more than the retention less those 6 minutes, because its hold is at its cursor. Two ten-minute runs of the fault test, whose retention is 8 s,
  failed with a gap just after old disks on stores; they recorded no events, so either open cause may be theirs. `TestLostPeerCausesNoGapWithAShortRetention` is the expected failure. A hold that trails the cursor by 6 minutes would prevent it, and delay GC by that much beside a short retention.
  It is untried. Trusting the newest keys of each range instead would trade a reported gap for a silent splice.
- **Also open, at any retention:** a model-run checker saw one of 15 incidents cause a gap without a comparison, which ended the standby. So did 3 of 32 runs of `TestTwoOldDisksOfFiveLoseNoCommit`, which logs it as an expected failure.
  The incident lists a range without a span, and so has no `first_uncertain_ts`. Probably the store had yet to replay the split that created it. The lowest bound of all its replicas would then hold, but not for
  a range that lacks its span because it is quarantined. Telling those apart is untried.
- **Not covered:** objects that are stored between the loss and the report of its incident stay before the gap.
