# Steady conditions stopped a range's garbage collection

- **Found by:** a model-run tester, on real processes.
- **Symptom:** beside 3,000 `RequireKey` operations a second, a range kept 40 MiB of deleted rows 80 s after the safe point had passed their deletion.
- **Cause:** the schedule keeps 48 intervals of writes, and merged the oldest into its successor. Lock records add weight but no versions, so one retention could
  have more intervals than that. Every interval then ended above the safe point, and no full pass became due.
- **Fix:** it merges the lightest adjacent pair, so the intervals grow evenly and the old ones fall below the safe point.
- **Cost:** a search of 47 pairs for each new interval.
- **Test:** `TestSteadyLockRecordsDoNotPostponeAFullPass`.
