# A replica move made a removed store a voter

- **Found by:** a model's review, and then reproduced on real processes.
- **Symptom:** with one replica, a `range move` waited for the leader's hung disk while its target was removed. The target then became
  the second voter, learnt of its removal and exited. The range had no quorum any more (2 of 2 runs).
- **Cause:** the leader compared the target with meta's removal check only when the call began, and answered later checks while the call
  waited. It also knew only the check of its last heartbeat, so it accepted a store whose removal had ended, if that still ran.
- **Fix:** the leader asks the meta leader before it adds a replica, and answers no removal check for the target during the call.
- **Cost:** one call to meta for each added replica, so a move needs a meta leader. `GetNodesRequest` has a new field.
- **Tests:** `TestRemovalWaitsForAnEarlierMoveToTheStore`, `TestNoReplicaMovesToAStoreThatMissedItsRemoval`.
- **Dismissed:** a move does replace a live voter if another fails during the copy, but by one that has caught up. In 8 simulated runs,
  with a kill or a hung disk 0 to 5 s before the copy ended, the range committed without the former voter.
