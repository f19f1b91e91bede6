# A meta majority on old disks retires its ids (open)

**Found by** a model-run review of the oracle.

**How it shows.** Two of three members return on old images. Both detect it and retire their ids, so the intact member has no
quorum and meta stays down, although every store is intact. No wrong answer is given.

**Cause.** Retirement is the only reaction to an old disk, and a new id needs a quorum.

**Why it is open.** A member could keep its id and catch up under vote floors, but only if some member is known to hold every
acknowledged entry. An entry that the two old disks committed alone is on no other member, and the stores record log positions,
not Raft indexes, so they cannot tell the two cases apart. Serving anyway could repeat timestamps. No fix was built.

**Test.** `TestMetaRecoversFromOldDisksOfAMajority`, an expected failure.
