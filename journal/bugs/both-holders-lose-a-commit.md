# A commit that both of its holders lose was not reported

- **Found by:** the work on [the discard of uncommitted entries](lost-uncommitted-entry-blocks-election.md), which widened it (a2a4cc2). A
  second model reviewed the argument.
- **Symptom:** two stores commit while the third is down, and crash. One loses its last syncs before any node has recorded them. The other loses
  those too, or has the entry damaged before it has saved a commit index for it. The range serves the previous value. Before a2a4cc2, it stayed
  unavailable in the case of the damaged entry.
- **Cause:** the discard trusts the other voters' disks. The data is on no disk, so a fix could only refuse to serve.
- **Fix:** no protocol prevents the loss while a range must outlive one disk fault. Each discard is now [an incident](../incidents.md).
- **Cost:** case 2 below, which loses nothing, raises the same alert.
- **Tests:** `TestCommitThatBothHoldersLostIsReported` runs case 1 below. It used to require an unavailable range, as an expected failure, and now requires the report. Case 2 is
  `TestLostUncommittedRecordBesideAPowerLossBlocksNoElection`. Each runs with the damage on the leader, and on the follower. If the damaged log
  records the commit, the range waits (`TestDeclaringADamagedStoreLostGivesUpItsLostCommit`).

## Proof

Store C is down. The leader, A or B, sends an entry to the other while it syncs the entry itself. A completes its sync.

1. B completes its sync too, and the client gets its acknowledgement. A and B crash before A syncs again, and before any position of B is
   saved elsewhere. B's disk loses that sync, and A's frame is damaged.
2. B loses power during its sync, so nothing commits. A crashes, and its frame is damaged.

In both, A's log has a gap above its commit index, B's log ends before the entry, and C and meta have the same records. Only the client knows the
difference, so every node acts alike in both. Case 2 has one faulty disk of three and every store running, and must serve. Case 1 then serves too.
Without the damage, the same argument holds for a sync that both disks lose, and a power loss during both syncs.

## Attempts

| Change | Case 1 | Case 2 |
| --- | --- | --- |
| No discard, as before a2a4cc2 | Not served | Unavailable, as is `TestLostUncommittedEntryBlocksNoElection` |
| No discard if another voter campaigned in the term of the loss | Served if A led | Unavailable if B led |

The second keeps `TestLostUncommittedEntryBlocksNoElection`, in which A leads. It was not kept: it stops a range after one disk fault, and still loses
the commit if A led or if both disks lose their syncs.

Two changes of the write path would remove the premise, and were not built. A leader that syncs before it sends covers only a damaged follower, and
[cannot hand over with a hung disk](unsynced-leader-votes.md). An acknowledgement that waits until a majority has synced the commit index covers both. Each puts
a second sync in series into every commit, and neither reports a commit whose syncs both disks lose.
