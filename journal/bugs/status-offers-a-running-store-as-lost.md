# `status` offered a recovery that gives up a running store

- **Found by:** a model-run tester, on real processes.
- **Symptom:** one of three stores was down, one had an empty disk, and the third restarted. `status` listed the third as down, and offered `recover plan --lost-stores` with all three.
  For a store whose replicas had all been rebuilt, it still announced their repair.
- **Cause:** without a quorum of witnesses no store can register, so meta counted the restarted one as down, and the advice listed every store that was not up. The text on repairs did not depend on the replicas.
- **Fix:** a store that sends no heartbeats, but answers a probe or its peers, has the state `waiting`. Neither that advice nor `declare-lost --zone` or `--all-awaited` selects a store that runs.
  The text says whether the repair is pending, running or finished.
- **Test:** `TestStatusOffersNoRecoveryThatGivesUpARunningStore`, `TestStatusAnnouncesNoFinishedRepair`.
- **Cost:** a new value of a store's `state`.
