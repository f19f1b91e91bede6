# A second plan reported a span as complete although the first recovery had rolled back its commits
- **Found:** by a model-run tester on real processes. The mirror image was found by reading, and a test then showed it.
- **Symptom:** `apply` rebuilt range A without some commit records, and was interrupted. The live range B rolled back their locks, and then lost its majority too. The second
  report gave B a `complete_ts` 18 s above 262 lost batches. In the mirror image, the second plan made A empty, and the keys of B were in no span.
- **Cause:** a key counted as damaged only with one rollback record outside the rebuilt spans and one inside. A second rebuild moves the former inside, or loses the latter.
- **Fix:** if a report covers the rebuilds of several epochs, no span's `complete_ts` exceeds that of the unfinished recovery, and every rollback after a fence marks its live key.
- **Not chosen:** listing single keys inside B is more exact, but needs the epoch in which each record was written.
- **Tests:** `TestSecondPlanReportsARollbackOfTheFirstInItsOwnSpan`, `TestSecondPlanReportsALiveKeyWithoutTheRollbackOfItsPrimary`.
- **Cost:** such a report has longer windows, and also the keys of unrelated transactions that were in flight at a fence.
