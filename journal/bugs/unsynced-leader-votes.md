# A commit of two followers was lost with the last frame of one

- **Found by:** a model-run test of the core on real processes.
- **Symptom:** the leader's disk was 300 ms slower than its followers'. It and one follower crashed after a commit, and one bit flipped in that
  follower's last log frame. The other follower stopped gracefully. The first two then elected a leader without the commit, in 5 of 5 runs.
- **Cause:** a leader commits without its own sync. Only the leader had seen the damaged follower's position, and it forgot that in the crash. The
  holder's fences listed only entries that it did not know to be committed, so neither restarted store waited for it.
- **Fix:** a fence against a leader lists the end of its entries, committed or not, until a later leader has committed. The ends are vote floors of the
  restarted leader, which is in every quorum that could lack the commit. A holder that has restarted, and so does not know the leader, lists
  them in every fence. So does one with five voters, of which two may have old disks.
- **Rejected:** requiring the leader's own sync for a commit. A leader with a hung disk could then not hand over its ranges.
- **Cost:** a fence has one end for each range that its peer has led, or for each shared range after a restart of its owner.
- **Test:** `TestCommitOfTwoFollowersSurvivesTheOldDiskOfOne`. `TestFenceOmitsEntriesOfItsOwnersTerms` expected no end at all, which was the bug. It now
  expects exactly the last entry of the fenced leader.
