# Repairs select a store that acknowledges no entries

- **Found by:** a model-run test of repair on real processes.
- **Symptom:** of 5 stores, one lost its peers' packets above 1,400 bytes, and the status named it. After another store crashed, the
  planner added learners on the broken store, and tried the healthy target only after those copies had failed. Three repairs took
  31 s, 32 s and over 120 s, against 4 s without packet loss. Why one range exceeded 120 s is unknown. No data was lost.
- **Cause:** the status used the leaders' reports of stuck voters, but the planner did not.
- **Fix:** such a store gets no leaders, and only the repairs that no other store can take. On real processes behind a proxy that blocks
  large writes, 12 of 12 repairs took under 4.4 s with a repair delay of 4 s, against 29 to 30 s in 3 of 3 runs before.
- **Failed attempt:** avoiding the store only while it is reported left 1 of 3 runs at 30 s. A new leader needs 5 s to report it again.
- **Cost:** the store gets no other replicas for 30 s after the last report. An empty store has no voter to report, and
  [has its own rule](repairs-wait-for-a-broken-empty-store.md).
- **Tests:** `TestRepairAvoidsAStoreThatAcknowledgesNoEntries`, `TestRepairSelectsAFaultyStoreLast`,
  `TestStuckStoreGetsNoReplicasWhileItsReportsAreInterrupted`.
- **Changed test:** as an expected failure, the first also required the repair of ranges with both the lost and the stuck voter.
  Those have no quorum, so it now requires that once the link has healed.
