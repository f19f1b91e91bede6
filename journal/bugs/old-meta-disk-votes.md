# A meta member on an old disk voted after a timeout

The [witness committee](../witness-committee.md) has since replaced the exception for entries that every voter has, and the quorums below.

**Found by** a model-run review of the oracle, and shown by model-run tests of real processes.

**How it showed.** Member C is down, and A and B commit. B returns on an older image, or with a flipped bit in its last frame,
over 10 s before A. B and C elected a leader that lacked an acknowledged hold and repeated timestamps. Range and node ids could
repeat in the same way. A could not follow that leader, and nothing committed afterwards.

**Cause.** The member gave the stores 1.5 s and its peers 10 s. The stores' records of its log position also lagged by up to 1.3 s.

**Fix.** Fence records need a meta leader, so meta cannot use them. Instead the leader acknowledges a hold, an id, a fence record or
an oracle bound only once every voter has it, or a quorum of the witnesses has saved log positions that cover it. It pushes those
positions after 10 ms, and then commits one more entry, in case a voter has restarted and asked the stores meanwhile.
A restarted member waits, with no timeout, for the other voters, for an intact witness of every quorum, or for `perkv node declare-lost`.
[docs/replication.md](../../docs/internals/replication.md#restarts) has the rules. A member whose committed entries conflict with the
leader's installs the leader's snapshot: with one old disk, such entries were never acknowledged.

The witnesses are a set of stores in the replicated state. It changes by a joint change, so the witnesses that any
old disk lists have a later position. The stores overwrite a file of constant size, which works on a full disk.

**Failed attempts.**
- A conflicting member first retired its id. It also proves that the other disk is old, so both retired, and one old disk took meta's quorum.
- While most stores were down, only those that were up saved the positions, so a member that reached only the others voted. Requiring half
  of all stores would stop the oracle for good in a cluster whose dead stores were repaired but not removed. Ticks now mark such stores.
- The leader then waited for half of the stores without a limit, and a restart had no other way. A model-run test lost one zone with a member
  and half of the stores: a graceful restart of a second member stopped meta for good, with no command to recover. Full store disks stopped
  the oracle, and stores at new addresses were never asked; they now report to every member. A sole member could not restart
  without most stores either; it now needs one.
- Skipping an absent member first needed only one store. A model-run test took an image during that absence, and let one store miss the
  member's return: a hold was lost, and a reused range id crashed the stores. It now needs most stores that were up
  (`TestMetaImageFromAMembersAbsenceNeedsMostStores`), and new range ids exceed every reported one (`TestRangeIDsExceedEveryReportedID`).
  A node id can be issued twice only in the remaining case below; meta then refuses the first directory (`TestStoreIsRefusedIfItsIDWasIssuedToAnother`).
- A member whose disk listed no store started after 1.5 s. It now needs the other voters.
- If too few stores saved the positions within 0.4 s, the leader committed a flag that voided their majority, and continued. An image from just
  before the flag lacked it, and the stores that crashed then knew no later position. For the restarted member that looks exactly like a power
  loss after which one member and some stores stay down, so that case must wait too.
- A majority of the stores counted a store from the same machine image as the member. A model's review suspected it; on real processes, it
  and the previous case each lost an acknowledged hold. One witness is therefore no quorum, and restarted stores count only if all answer.
- In a cluster without witnesses, a member [skipped one that had been absent](meta-image-predates-the-stores.md).

**Regressions**, each with its own file: [a large quorum](witness-quorum-exceeds-a-range.md), [slow](slow-witnesses-fail-every-round.md)
[witnesses](slow-witnesses-block-fences.md), and a witness that [returns](returning-store-is-no-witness.md),
[retires](retired-witness-blocks-its-successor.md), [hangs](hung-witness-blocks-the-others.md) or [is cut off](witness-cut-off-from-meta.md).

**Limit: old or damaged positions on a whole quorum of the witnesses.** No fix is possible while meta must outlive one machine. Take machines A, B and C,
each with a member and a store, and compare two runs:

1. Member C and store C go down. Images are taken of member B and of stores A and B. Meta acknowledges a hold, which is then on members A and B and on
   stores A and B. Member A goes down, the three images are restored, and all other nodes start.
2. The same, but everything loses power at the time of the images, and no hold is created. Member A is destroyed.

Every running node has the same disk and receives the same messages in both. Meta must serve in the second, which lost a minority, and so serves without
the hold in the first. Only a further copy of the hold's position could tell them apart, and every running node had one.
The loss is now [merged and reported](../incidents.md) when the holder returns. `TestMetaChangesThatOldDisksLostAreMergedAndReported` replaces the expected
failure `TestOldMetaDiskIsDetectedBesideOldDisksOfEveryRunningWitness`.

**Cost.** While a member is down:
- Each of those requests waits 10 ms and for a file sync on a quorum of the stores.
- The oracle stops if the leader reaches no such quorum. With three machines, that includes the loss of a second one followed by the
  [return of only the first](returning-store-is-no-witness.md).
- After a power loss or a stop of the whole cluster, meta waits for the operator if a store stays down too.

**Changed tests.** `TestMetaDiskFromJustBeforeAStoreOutageIsDetected` required a hold with one of three stores, which
`TestOneStoreIsNoQuorumOfWitnesses` now forbids. It crashes three of five instead, and also checks the recovery.
`TestRestartedMembersHearFromStoresThatTheyCannotCall` dropped the members' calls for good, and so required timestamps without a witness.
It now drops them until the election, as a change of address does.

**Tests.** `TestStoreInTheImageOfAMemberIsNoWitness`, `TestReturningStoresReplaceWitnessesOnlyWithTheirQuorum`,
`TestOldMetaDiskLosesNoAcknowledgedState`, `TestMetaRecoversFromPowerLossWithoutOneMember`,
`TestMetaSurvivesTheLossOfUnacknowledgedEntries`, `TestOldMetaDiskIsDetectedByOtherStores`, `TestOldDiskThatListsNoStoreDoesNotVote`,
`TestMetaOutlivesStoresThatWereRepairedButNotRemoved`, `TestMetaServesAndRestartsAfterTheLossOfAZoneWithMostStores`,
`TestSoleMetaMemberRestartsBesideOneStore`, `TestDeclaringAMetaMemberLostNeedsNoLeader`,
`TestTimestampsContinueWithoutAMemberWhileStoreDisksAreExhausted`,
`TestRestartedMembersHearFromStoresThatTheyCannotCall`.
