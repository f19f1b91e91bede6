# An exhausted follower gave up the space for its garbage collection

- **Found by:** rare failures of `TestFullFollowersStopWritesAndDeletesFreeTheirSpace`, and the tests written for them.
- **Symptom:** a store's flush never fitted again, so it stayed full after the deletes.
- **Causes:**
  - Once two followers were exhausted, neither was spared. The one that had fallen behind got the backlog of every range, and accepted each
    append below 64 KiB unchecked. In the failed run, its space vanished in the tick in which it began to accept them.
  - A leader admitted deletes because one follower was not exhausted, although that one lacked the range and refused its snapshot. The
    exhausted follower had to take them all.
- **Fix:** on an exhausted disk, a backlog must leave a quarter of the reserve, at most 64 MiB. A voter that needs a snapshot or loses
  entries does not stand in for an exhausted one.
- **Failed attempt:** sparing the exhausted follower that is further behind. A new leader knows no match index, and 11 of 36 runs still failed.
- **Cost:** a range that needed a large backlog on an exhausted follower stayed unavailable, which is
  [fixed](full-follower-refuses-a-required-backlog.md). Deletes are refused earlier beside a follower that lacks the range.
- **Tests:** `TestBacklogsLeaveAnExhaustedFollowerSpaceForGC`, `TestDeletesStopIfOnlyAnExhaustedFollowerCanAppend`.
