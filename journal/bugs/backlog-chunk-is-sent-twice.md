# A leader could send the first chunk of a backlog twice

- **Found by:** repetition of `TestBacklogIsSentOnceAndInRounds`, which failed in 4 of 40 runs on four threads.
- **Symptom:** a returned follower received up to 128 KiB of entries twice. No answer was wrong.
- **Cause:** while the leader read the backlog from its disk, Raft sent an empty probe. The read ended first, and its entries went out as a second probe.
  The acknowledgement of the empty one then reset Raft's next index to the start of those entries.
- **Fix:** the result of a read is not offered for a follower that Raft is probing at that index. The acknowledgement requests it again.
- **Cost:** the first chunk may leave one round trip later.
- **Test:** `TestBacklogThatIsReadDuringAProbeIsSentOnce`, which failed in 4 of 5 runs without the fix.
