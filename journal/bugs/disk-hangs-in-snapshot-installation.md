# A disk that hung in a snapshot's installation kept its leaders for over 3 s

- **Found by:** a model-run test on real processes, once, and then a test in virtual time.
- **Symptom:** calls to the ranges that the store led took 6.1 s.
- **Cause:** an installation runs on an event loop, which then cannot hand over its groups. Their followers waited 3 s for a blocked loop. The client's
  second attempt, after 2 s, therefore reached the same leader, and timed out after 4 s more.
- **Fix:** an installation is timed like a log sync. A node with a slow disk reports a stall once a loop has been blocked for 0.8 s. The calls now
  take 2.1 s, the timeout of their first attempt.
- **Cost:** an installation that takes 0.9 s on a healthy disk moves the store's leaders away for 15 s, by elections.
- **Test:** `TestLeadershipLeavesADiskThatHangsInASnapshotInstallation`.
