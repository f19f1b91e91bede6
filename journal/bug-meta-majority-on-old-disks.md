# A meta majority on old disks retires its ids (open)

**Found by** a model-run review of the oracle.

**How it shows.** Two of three members return on old images. Both detect it and retire their ids, so the intact member has no
quorum and meta stays down, although every store is intact. No wrong answer is given.

**Cause.** Retirement is the only reaction to an old disk, and a new id needs a quorum.

**Why it is open.** It is the loss of a majority. If the third member was down, acknowledged entries exist nowhere, and serving could
repeat timestamps, so no general fix is possible. If that member has every entry, two designs could recover; neither was built:

- The intact member shrinks the group to itself. The stores must then record Raft indexes, to prove that it has every entry, and must
  fence the two others, whose newest directories could otherwise return and elect a second leader.
- The old disks keep their ids and catch up. That needs the same proof, and a durable vote floor: after a crash during the catch-up,
  their positions would look current.

Restoring the newest data directory of either member ends the outage.

**Test.** `TestMetaRecoversFromOldDisksOfAMajority`, an expected failure.
