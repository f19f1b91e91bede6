# One stall of meta delayed the next failover by 3 s

- **Found by:** a model-run test that paused every meta member for 1.5 s and then killed the leader.
- **Symptom:** in 1 of 14 rounds, timestamps stopped for 3.0 s instead of 0.7 to 0.9 s.
- **Cause:** [the bound's lead](timestamps-ahead-of-clock.md) followed the latency of the last write. After a stalled write, the next
  bound was 3 s ahead of the clock, and a new leader waits for the bound.
- **Fix:** the lead follows the lower latency of the last two writes. The first write of a term still counts alone.
- **Cost:** when meta's log turns slow for good, timestamps wait for one more write before the lead adapts. While every write takes
  1.2 s or more, a failover still waits for up to 3 s.
- **Test:** `TestOneStalledWriteDoesNotDelayTheNextFailover`, `TestBoundStaysAheadOfTheClockOnASlowLog`.
