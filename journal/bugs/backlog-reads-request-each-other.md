# Backlog reads of two followers request each other

- **Found by:** simulation seed 7023, which stopped advancing its virtual time in 3 of 40 runs.
- **Symptom:** a leader's loop read the same entries from its log without end.
- **Cause:** Raft does not say for which follower it reads. The index at which one follower was probed was taken for part of another's round. The end of
  that read stepped the other follower, whose index was taken for part of the first one's round.
- **Fix:** the end of a read requests no read, and offers the entries to every responsive follower that lacks them. The seed then passed 40 of 40 runs.
- **Test:** `TestBacklogReadsOfTwoFollowersDoNotRequestEachOther` failed in 10 of 10 runs before.
