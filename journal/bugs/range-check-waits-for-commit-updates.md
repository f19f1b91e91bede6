# A range check waited 200 ms for each range

- **Found by:** simulation seed 46, in 9 of 12 runs.
- **Symptom:** the comparison of about 70 ranges exceeded its 15 s. `perkv range check` makes the same requests.
- **Cause:** a follower computes its checksum when it applies the command. The leader of an idle range delays its commit index update by 200 ms.
- **Fix:** the leader announces the commit of that command at once.
- **Test:** `TestRangeCheckDoesNotWaitForADelayedCommitIndexUpdate` (5 of 5 runs fail without the fix). The seed passes 8 of 8 runs.
