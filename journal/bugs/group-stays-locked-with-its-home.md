# Open: a group in flight keeps its keys locked while its home has no majority

- **Found by:** a model-run review of [overlap homes](batches-exhaust-the-wait-limit.md).
- **Symptom:** the range of an overlap home loses its majority while a group is in flight. The keys of all its batches stay locked until that range serves, also those of a batch that has no key in it. Nothing is lost.
- **Cause:** the home key is the group's primary. At any other home, each batch has a key in that range, so the wait is the documented one of a commit in flight.
- **Why it stays:** the other stores cannot tell a commit record that the lost majority has replicated from one that was never proposed. Releasing a lock could thus undo half of a commit. The batch
  is free of that range only if its commit record is elsewhere. Batches with different commit records cannot share the lock of a key, which is all that the group is for.
- **Attempt:** a home in one of the batch's own ranges was built earlier. It [failed at moderate load](overlap-homes-in-many-ranges.md), without any fault.
- **Bound:** one group for each overlap home. A client sends no batch to a home whose range is known to have no leader, and a home that still runs rolls back a group whose commit it has not sent.
- **Test:** `TestOutageOfAnOverlapHomeBlocksNoBatchOutsideItsRange`, an expected failure.
