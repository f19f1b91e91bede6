# Five voters kept each other's vote floor, and elected no leader

- **Found by:** simulation seed 21191, and then in 3 of 60 repeats. After a power loss on all stores during a move, one range stayed without a leader although
  every store ran.
- **Cause:** a learner had the only copy of an uncommitted entry, and reported it until its replay had ended. The voters passed that floor to each other, and
  then released their own copies. Each response was now provisional, because it omitted a second-hand floor, and a provisional response lowered no floor.
- **Fix:** that rule protects against a reporter that has restarted and forgotten the floor. If the same process withdraws it, the receiver takes the new response
  as it takes a first one. No cycle can remain, because two processes cannot each have started before the other.
- **Test:** `TestVotersReleaseAFloorThatTheyHavePassedToEachOther` failed in 10 of 10 runs without the fix, for stores and for meta members.
  The replicas' floors in a failed repeat of the seed showed the same state. With the fix, 60 repeats passed.
