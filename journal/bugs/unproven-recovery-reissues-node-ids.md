# An unproven recovery of meta issued the ids of existing stores again
- **Found:** by a model-run tester on real processes, with `recover meta --min-timestamp` from a member or a store that had missed some registrations.
- **Symptom:** new meta members took the ids of running stores, which exited for good. Empty stores took the ids of two voters, elected the lagging third, and a read returned a value from before a commit.
- **Cause:** the rebuild added a margin to the range ids, and none to the node ids.
- **Fix:** it reserves the next 1,024 ids. Such an id counts as removed, so nothing lists or awaits it. It becomes a replaced store once its store registers or a range includes it.
  A recovery of ranges ends the reservations, because an unknown store may hold replicas that it retires. The summary lists the runs, so that a later recovery does not make them absent stores.
- **Rejected by reading:** 1,024 replaced stores, which `recover plan` would wait for one by one. The meta epoch in the id, which needs sparse node records everywhere.
- **Tests:** `TestUnprovenRecoveryIssuesNoIDOfAnAbsentStore`, `TestRunningStoreOutlastsAnUnprovenRecovery`.
- **Cost:** about 12 KiB of meta's state for each such recovery, which now also finalizes cluster version 3. The margin is a bound, and no proof.
