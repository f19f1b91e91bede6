# Repair did not use a draining store

- **Found:** by a model-run test on real processes. The move was found by reading.
- **Symptom:** with four stores, one draining and one lost, ranges stayed at two replicas, and `node remove --wait` never ended or
  said why. Conversely, `range move` could put a replica on a store whose removal was just ending.
- **Cause:** the planner excluded every leaving store. A range leader accepted a store that it had already reported as unused.
- **Fix:** as its last choice, a repair uses a healthy draining store. `status` and `--wait` say why the removal cannot finish. A leader
  refuses to add a store that is in its removal check, and `range move` refuses a target that is not up.
- **Cost:** those replicas are copied again once a store is added.
- **Tests:** `TestDrainingStoreTakesReplicasThatNoOtherCan`, `TestNoReplicaMovesToAStoreWhoseRemovalIsEnding`.
