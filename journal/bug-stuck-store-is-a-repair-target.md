# Repairs select a store that acknowledges no entries (open)

- **Found by:** a model-run test of repair on real processes.
- **Symptom:** of 5 stores, one lost its peers' packets above 1,400 bytes, and the status named it. After another store crashed, the
  planner added learners on the broken store, and tried the healthy target only after those copies had failed. Three repairs took
  31 s, 32 s and over 120 s, against 4 s without packet loss. Why one range exceeded 120 s is unknown. No data was lost.
- **Cause:** `setPlacement` in internal/meta/stores.go sets `hasStuckVoter`, but `AcceptsRepairs` and `AcceptsReplicas` ignore it.
- **Fix:** not attempted, for lack of time to test it. Proposal: select such a store only if there is no other target.
- **Test:** `TestRepairAvoidsAStoreThatAcknowledgesNoEntries` is the expected failure.
