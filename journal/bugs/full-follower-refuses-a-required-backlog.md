# A full follower refused the backlog that its range needed

- **Found by:** a model-run test of the fix for [the space for GC](exhausted-follower-loses-gc-space.md), which caused it.
- **Symptom:** one of three disks was full, and its store lacked 3 to 6 MB of entries. After a crash of the leader, the range served no read until
  space was freed, although the entries fitted. After a crash of the other follower, it committed nothing.
- **Cause:** on an exhausted disk, every backlog had to leave a quarter of the reserve, even if the range had no majority without that store.
- **Fix:** the leader marks a backlog as optional if the other voters accept entries and form a majority. Any other backlog may use the space for
  GC, once the measured space reflects the previous entries. A committed entry is on a majority, so a backlog is optional while all voters accept entries.
- **Failed attempt:** admitting a required backlog without that wait. In simulation, the appends overtook the space checks and the disk ran out of
  space, so a range stayed unavailable that had served before the change.
- **Cost:** a store that has spent its space for GC may stay full until space is freed. It spends it even on a backlog that proves too large, and
  the range then stays unavailable. The mark is the `reject` bit of an append, which was unused; no stored format changes. Speed was not measured.
- **Test:** `TestFullFollowerAcceptsTheBacklogThatItsQuorumNeeds`.
