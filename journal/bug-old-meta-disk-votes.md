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
leader's rejoins under a new id: such entries were never acknowledged.

Waiting for every voter would be simpler, but power loss with one lost member would then need an offline repair.

**What remains.** While most stores are down, only those that are up save the positions. Requiring half of all stores would stop
the oracle for good in a cluster whose dead stores were repaired but not removed. `TestOldMetaDiskIsDetectedByOtherStores` is the
expected failure.

**Cost.** While a member is down, each of those requests waits 10 ms and for a file sync on half of the stores, and every store
syncs that file for each bound. If most stores then crash, new bounds wait up to 3 s. Two of three members no longer start
without stores.

**Tests.** `TestOldMetaDiskLosesNoAcknowledgedState`, `TestMetaRecoversFromPowerLossWithoutOneMember`.
