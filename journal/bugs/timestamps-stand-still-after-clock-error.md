# Timestamps stood still after a clock error

- **Found by:** a model-run tester that shifted the clock of the oracle's process.
- **Symptom:** after a clock that was ahead had been corrected, a recovery's `complete_ts` was below the GC safe point, and a hold for a future time expired
  before that time. By reading, idle marks and the renewal of a full disk's delete budget stopped too, and `--at now` preceded every commit since the error.
- **Cause:** the millisecond part of the timestamps stood still until the clock caught up, and that code takes a difference of timestamps for elapsed time.
- **Fix:** while it is ahead, the oracle adds half of the elapsed monotonic time in each tick, within its stored bound. No request waits for that, and the order
  still depends only on the bound.
- **What that rule cannot fix:** the conversion of a wall time to a timestamp. Starting a hold's TTL when the oracle passes its timestamp was suggested, but an
  oracle that is ahead passes it early. The TTL now starts when the caller's clock has reached it as well. The command line moves `now` and `10m ago` by the oracle's
  lead, and rejects the latter beyond 10 s.
- **Other options:** at full speed the lead would never end. A rule for each user would miss the next one.
- **Cost:** a lead lasts twice as long. A relative time takes one more timestamp request, or a listing of the backup.
- **Changed test:** `TestCallersCommitTimestampMovesNoOracle` relied on an oracle that stands still. It now bounds the advance by half of the elapsed time, and fails
  if meta follows a caller's commit timestamp.
- **Tests:** `TestTimestampsAdvanceAtHalfSpeedUntilTheClockCatchesUp`, `TestCompleteTSIsReadableAfterAClockError`, `TestHoldOfAFutureTimeOutlastsAClockError`,
  `TestOracleAheadOfItsClockAdvancesWithoutDelayingRequests`, `TestRelativeTimesFollowAnOracleThatIsAhead`.
