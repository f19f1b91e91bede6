# A report at midnight omitted earlier commits

- **Found by:** a model-run test of meta that restarted or killed the leader shortly before the time of a report.
- **Symptom:** the snapshot at `NewTimestamp(midnight)` lacked 168 of 550 commits that were acknowledged before midnight.
  Commit timestamps were up to 2.85 s ahead of the clock.
- **Cause:** the stored bound led the clock by 2 to 3 s, and a new leader issued timestamps above it at once.
- **Fix:** the lead is 600 ms, and a new leader waits until its clock reaches the bound. A leader that stops first ends its
  allocation and lowers the bound to its last timestamp, in its own term. On a slow disk a fixed lead would be used up before
  it is stored, so the lead grows by twice the last write's latency, up to 3 s. Order still depends only on the bound.
- **Cost:** five bound writes a second instead of one. Timestamps wait if a majority of meta's logs stalls for over 400 ms,
  instead of 2 s. A transfer of leadership other than at SIGTERM pauses timestamps for up to the lead. A new leader whose clock is
  behind its predecessor's waits up to 3 s.
- **Changed tests:** `TestTimestampsTrackWallClockWithoutWaiting` allows 53 bound writes in 10 s instead of 11.
  `TestTS1CallersDiscardTimestampsOfADeposedLeader` sets the leader's clock back: with a correct clock, a deposed leader has
  exhausted its bound before its successor serves, and sends no reply to discard.
- **Test:** `TestNoTimestampIsAheadOfTheClockAfterAMetaLeaderChange`.
