# A store that was started for a recovery deleted the last copy of a range
- **Found:** by a model-run tester on real processes, who followed step 1 of docs/recovery.md and waited 10 s before `plan`.
- **Symptom:** the plan said `EMPTY`, and 0 of 20 rows remained. Three triggers: a store that a repair had replaced, a voter that had missed a
  split and the move of the other half, and an `apply` that was interrupted after its fence.
- **Cause:** a replica was deleted as soon as anything showed that a membership excluded it. That says nothing about whether its keys have
  another copy now. Four paths did so: meta's descriptor, a peer's report, a message for a later replica id, and the replica's own log.
- **Fix:** all four only request the removal, and the store [proves first](../excluded-replicas.md) that the keys are served elsewhere. `plan`
  accepts an excluded replica of a live range as a source, and takes memberships from meta too, because retained replicas can be a majority of
  a former membership.
- **Tests:** test/recovery/excluded_replica_test.go, of which all but the snapshot's test fail without the hook; two cases of
  `TestSelectedRangesTileTheKeysOfNoLiveRange`.
- **Cost:** one request for each overlapping range before a deletion. The disk space stays in use while such a range or meta is unavailable
  to a restarted store, and while a recovery is unfinished.
