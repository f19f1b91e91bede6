# A store that had missed the same writes confirmed old disks on all meta members

**Found by** a model's review of [the first fix](all-meta-members-on-old-disks.md), and shown by a model-run test of real processes.

**How it showed.** A store was down from the members' images on. The members returned to those images, and that store answered first. Meta issued timestamps
without an acknowledged hold. In virtual time, the store also took a safe point beyond a renewed hold, and positions that made the newest directories look old.

**Cause.** One answer sufficed, and heartbeat replies waited for none.

**Fix.** The [start is confirmed](empty-store-confirms-old-meta-disks.md) only by as many stores as a range's quorum: two, with three replicas. Among three
stores, those include one of every pair that could commit. Until then, heartbeat replies carry no safe point and no position.

**Cost.** After a restart of meta, timestamps need two stores instead of one, as every range does. `TestRestartedMetaServesBesideTheQuorumOfOneRange` showed that
two of five sufficed.

**Later case: a whole quorum of lagging stores.** The [witness committee](../witness-committee.md) has fixed it, and replaced the rule above. The
reasoning that had left it open:

Compare two runs with five stores, where A and B hold a majority of a range:

1. A and B go down, and images are taken of the members. Meta acknowledges a hold. Everything stops, the images are restored, and the members, A and B start.
2. The same, but everything loses power at the time of the images.

The running nodes have the same disks in both. The range has a live majority in the second and must serve, so meta serves without the hold in the first.
Waiting for a store of every quorum would tell them apart. It was rejected: 59 of 60 stores would have to return from a power loss before any transaction.
`TestOldDisksOfAllMembersIssueNoTimestampBesideAQuorumOfLaggingStores` was the expected failure, and now asserts the wait. By reading, one such store suffices if the images list only
two witnesses, and it kept running while it was cut off from meta: the start then counts as verified.

A store whose saved positions are absent or damaged counts as a lagging one. Ignoring it was rejected: it gets new positions only after the confirmation, and
cannot be declared lost while it runs, so intact members could wait for good.

**Changed test.** `TestSoleMetaMemberRestartsBesideOneStore` required a timestamp beside one of three stores, which is this bug. It now requires a leader's
`status` within the same 3 s, no timestamp then, and one within 3 s of the second store's start.

**Test.** `TestOldDisksOfAllMembersIssueNoTimestampBesideALaggingStore`. On real processes, the case failed before the fix, and passed in 3 of 3 runs after it.
