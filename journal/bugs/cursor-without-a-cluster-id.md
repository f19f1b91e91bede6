# A cursor without a cluster id missed commits after a promotion

- **Found by:** a model-run review of the stated limits. The variant with a fence showed while its test was written.
- **Symptom:** a consumer resumes on the promoted cluster with a cursor that the old primary issued after the promotion. It never receives the new
  cluster's commits before that cursor. That also happened after a promotion with a fence, because a client learns of the fence up to 3 s late, and its
  feed kept resolving timestamps until then.
- **Cause:** the promoted cluster rejects only cursors below its safe point, which is the time of the promotion.
- **Fix, with a fence:** a fenced range says so in each page of changes. The feed then resolves nothing after its last commit, and ends. The promotion
  fetches a timestamp after the last range is fenced, and its safe point exceeds that, so every cursor of a feed is below it, under any clocks. The
  manual's examples now save the cluster id with the cursor.
- **Fix, without a fence:** the cursor that users already save now shows its history. The two highest bits of the counter are a band, and a promoted or restored cluster issues timestamps from another band than its
  source. The client compares the cursor's band with that of a timestamp of the cluster, so it needs no description of the cluster, which may be 5 s old. No program changes.

  This entry first claimed that no rule on the bare timestamp exists, because either cluster can issue any value. That holds only while the oracles may. It also rejected such a tag, because it cannot cover a primary of an
  earlier release or a converted time. But that release stays in band 0 unless it is ahead of its clock, and a converted time belongs to no cluster.

  | Option | Why not |
  | --- | --- |
  | Require the id on a promoted cluster, or only without a fence | Every consumer without one would stay stopped until its code changes, on the day of a disaster, even at a snapshot of the new cluster. |
  | A tag only in resolved timestamps | The cursors of a backlog are commit timestamps, and those of a new consumer are snapshots. Neither can be rounded. |
  | A band from the cluster id | It would differ from the source's only by chance. |
  | A margin on the safe point | It bounds neither the old primary's clock nor its lifetime. |

  Two kinds of cursor are computed, and needed care. The end of a shortened interval is moved into the band. The gateway's cursor inside a large commit is the commit timestamp minus 1, which would have looked like a
  converted time, so an oracle skips the first counter of its band.
- **Wrong first version:** every restore took one constant band, and a promotion chose by its epoch. A model-run review restored a restored cluster, whose cursor was then accepted. Both now take the band after that of their base's
  timestamp. A single backup at a converted time shows none, and its manifest cannot gain a field without failing the previous release's checksum. Its copy takes band 3, which only every third generation has.
- **Still open:** two standbys that are promoted without a fence, or two copies that are restored from one backup, share a band, and accept each other's cursors without a cluster id.
  `TestSuccessorsOfOneBackupRejectEachOthersCursorsWithoutAClusterID` is the expected failure, and also checks that the id rejects them. No rule on the bare cursor can close it:
  - To accept all of its own cursors and none of a sibling's, each successor must issue timestamps from a set that no sibling uses. A cursor is a timestamp, whose milliseconds follow the clock, so the sets can differ only in the 18 bits of the counter.
  - Siblings never meet. They share only the backup's storage, which a promotion must not depend on and a restore may only read. So each selects its set from the same state and its own random numbers, and two select the same one with a probability of at least 1 in the number of sets.
  - That number is small. Sets of 4,096 counters give 64 of them, and cut the oracle to a sixteenth of its capacity. One pair in 64 would still answer wrongly.

  The only rule that is always right rejects every cursor without an id on a successor, which is the first option above. The promotion epoch decides nothing: clients compare cluster ids, and never change their cluster.
- **Cost:** an optional field in the response with changes, and one in meta's state. An oracle has 65,000 timestamps a millisecond instead of 262,000. The promotion or restore must follow the finalization, and the consumer needs the new Go client.
- **Test:** `TestPromotedClusterRejectsEveryCursorOfItsFencedSource`, `TestPromotedClusterRejectsEveryCursorOfItsUnfencedSource`, `TestEachSuccessorAcceptsOnlyItsOwnCursors`, `TestAlignedTimestampsAndTheirPredecessorsBelongToOneBand`.
