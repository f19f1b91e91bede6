# A full follower got its entries late when the quorum needed it

- **Found by:** a model-run test of the fixes for full disks and lost large packets.
- **Symptom:** beside a full follower, a failover took 2.3 to 2.5 s instead of 1.2 s. A third store that lost large packets also delayed commits.
- **Cause:** the follower counted as stuck although the leader withheld its entries, so retransmissions to it paused. A stuck follower counted toward
  the quorum that makes the full one unnecessary.
- **Fix:** only samples in which entries were sent pause retransmissions or depose a leader, and a follower that loses entries spares no other.
- **Cost:** none.
- **Test:** `TestFullFollowerGetsEntriesOnceTheQuorumNeedsIt`.
