# A jump of the oracle deleted backups within their retention

- **Found by:** a model-run tester, on real processes.
- **Symptom:** after `recover meta --min-timestamp` 8 days ahead, 3 of 4 bases of the last minute were deleted, with `--retention 168h`.
- **Cause:** the cutoff came from the oracle alone.
- **Fix:** the oracle, the local clock and the uptime of meta must agree on the age. The first two do not suffice: they may be one machine's clock, and a base that a late
  oracle stamped looks old to both. The uptime also makes a base due, because an oracle that is ahead stands still.
- **Test:** `TestJumpOfTheOracleExpiresNothingAndStopsNoBase`, `TestCorrectionOfALateOracleClockExpiresNothing`.
- **Cost:** one small object for each base. Time without a meta leader does not count towards the retention. Older bases have only the two wall clocks.
