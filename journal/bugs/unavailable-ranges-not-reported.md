# Unavailable ranges were not reported

- **Found:** by a model-run test on real processes.
- **Symptom:** with every store down, a change of the meta leader cleared `PerkvRangesUnavailable`. `status` also counted no
  unavailable range if a range had no leader although its stores were up, or if its last report was stale. It never named one.
- **Cause:** meta counted only reported ranges, and judged them by the heartbeats of their voters' stores. A report stayed valid
  for the whole term.
- **Fix:** once a second, each store lists the ranges that it leads with a quorum that can commit. A range that no store has listed
  for 5 s is unavailable, and so is each unreported span. `status` names the first five of each, and `range list` marks every range.
  The alert keeps firing for a minute, because the gauge is 0 while meta has no leader. `/health` is 503 on a stalled store
  even if all of its peers are stalled too.
- **Cost:** a range id for each led range and a visit to each Raft group, once a second (less often above 5,000 replicas). The range
  gauges scan the directory. Neither was measured. The rules need Prometheus 2.42.
- **Tests:** `TestUnreportedRangesCountAsUnavailable`, `TestRangeThatCannotCommitIsUnavailableWhileItsStoresAreUp`,
  `TestRangeOfAStaleReportIsUnavailable`, `TestStoresAreUnhealthyWhileAllDisksHang`.
  `TestSplitsAndLeaderTransfersCauseNoProblem` checks for false alarms.
