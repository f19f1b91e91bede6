# A request that a blocked store had let expire returned to that store

- **Found by:** repetition of `TestLeadershipLeavesADiskThatHangsInASnapshotInstallation`, which failed in 24 of 35 runs.
- **Symptom:** a transaction took 4 s instead of 2 s, although its range had a new leader after 0.9 s.
- **Cause:** a store [rejects a request at its deadline](../deadlines.md), which often comes just before the caller's coarse timeout. A timeout changes the
  route's target, but that rejection did not, and it refreshed no route. A store with a blocked event loop thus received the next attempt too.
- **Fix:** every such rejection schedules a paced look-up. One that comes after three quarters of the attempt's timeout also changes the target.
- **Cost:** a leader that holds a request for 1.5 s costs its caller one redirect, as a timeout does.
- **Test:** that scenario, and `TestExpiredRequestRefreshesItsRouteAndALongOneChangesTheTarget`.
