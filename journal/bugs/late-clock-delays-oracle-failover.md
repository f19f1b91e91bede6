# A clock skew of 2 s stopped transactions at each change of the oracle's leader

- **Found by:** a model-run tester that shifted the clock of the oracle's process.
- **Symptom:** the longest batch took 2.0 to 2.3 s at SIGTERM and 2.5 to 2.7 s at SIGKILL, against 0.15 s and 1.1 s with equal clocks.
- **Cause:** a new leader waited up to 3 s for its own clock to reach the stored bound, although the predecessor had already issued timestamps that far ahead.
- **Fix:** each member notes the timestamp of the last tick and when it applied it. That gives a lower bound on the predecessor's clock, and the wait ends when either
  clock reaches the bound. A leader that is still waiting reports its clock in its ticks, not the bound.
- **Cost:** none with equal clocks. A member that has applied no tick since its start still waits by its own clock.
- **Tests:** `TestLeaderWithALateClockServesWithinTheFailoverBound`, `TestPausedOracleReportsNoTimestampAheadOfItsClock`.
