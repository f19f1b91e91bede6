# A crash lost the growth of the ballast

- **Found by:** a model's reading of [the growing ballast](unflushed-writes-exceed-ballast.md), and then reproduced on real processes.
- **Symptom:** a store was killed under load, and another program filled its disk. After the restart, that program got the 10 MiB by which the ballast
  had grown, and the ballast fell to 1 of 10 MiB. On a disk with space, the file kept the growth until the next load.
- **Cause:** a start adopted only the target size, so the first release truncated the rest. A full disk also shrank the ballast to the pending
  writes, of which there are none before the replay of the log.
- **Fix:** a start adopts the whole file, and keeps its surplus for 600 checks of the space, which is a minute of service.
- **Cost:** after a crash, other programs get that space a minute later.
- **Tests:** `TestBallastCoversPendingWritesAfterACrash`, `TestBallastReturnsTheSurplusOfAnEarlierProcess`.
