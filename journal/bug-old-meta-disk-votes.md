# A meta member on an old disk voted after a timeout

**Found by** a model-run review of the oracle, and shown by model-run tests of real processes.

**How it showed.** Member C is down, and A and B commit. B returns on an older image, or with a flipped bit in its last frame,
over 10 s before A. B and C elected a leader that lacked an acknowledged hold and repeated timestamps. Range and node ids could
repeat in the same way. A could not follow that leader, and nothing committed afterwards.

**Cause.** The member gave the stores 1.5 s and its peers 10 s. The stores' records of its log position also lagged by up to 1.3 s.

**Fix.** Fence records need a meta leader, so meta cannot use them. Instead the leader acknowledges a hold, an id, a fence record or
an oracle bound only once every voter has it, or half of the stores have saved log positions that cover it. It pushes those
positions after 10 ms, and then commits one more entry, in case a voter has restarted and asked the stores meanwhile.
A restarted member waits, with no timeout, for the other voters or for a majority of the stores. It takes
the list of stores from the end of the newest log among itself and its peers. A member whose committed entries conflict with the
leader's installs the leader's snapshot: such entries were never acknowledged.

If too few stores save the positions, the leader commits a flag that voids their majority, and continues. Ticks record which members are
absent, and a restart needs no answer from those. `perkv node declare-lost` ends any other wait.

Waiting for every voter would be simpler, but power loss with one lost member would then need an offline repair.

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

**What remains.** An old disk lacks the flag if its image is from just before it was set, and the stores that crashed then know no later
position. For the restarted member, that looks exactly like a power loss after which one member and a minority of the stores stay down. Only
a stop of the oracle in the first case, or an operator in the second, could separate them, and both follow from ordinary faults.
`TestMetaDiskFromJustBeforeAStoreOutageIsDetected` is the expected failure.

**By reading, not reproduced.** A store that is rolled back together with a member, as in one machine's snapshot, is no witness against it.
An image from before an absent member's return passes if most stores have been down since. If a leader crashes between its election and the first saved positions, and its only voter loses that vote
with an old disk, the term can get a second leader. The first would not detect that its last entries differ.

**Cost.** While a member is down, each of those requests waits 10 ms and for a file sync on half of the stores, and every store
syncs that file for each bound. If most stores crash too, they take 0.4 s more until those count as down. Two of three members no longer
start without a store.

**Tests.** `TestOldMetaDiskLosesNoAcknowledgedState`, `TestMetaRecoversFromPowerLossWithoutOneMember`,
`TestMetaSurvivesTheLossOfUnacknowledgedEntries`, `TestOldMetaDiskIsDetectedByOtherStores`, `TestOldDiskThatListsNoStoreDoesNotVote`,
`TestMetaOutlivesStoresThatWereRepairedButNotRemoved`, `TestMetaServesAndRestartsAfterTheLossOfAZoneWithMostStores`,
`TestSoleMetaMemberRestartsBesideOneStore`, `TestDeclaringAMetaMemberLostNeedsNoLeader`,
`TestTimestampsContinueWithoutAMemberWhileStoreDisksAreExhausted`,
`TestRestartedMembersHearFromStoresThatTheyCannotCall`.
