# A failover flooded the oracle leader with look-ups

- **Found by:** a count of the frames after the loss of a zone, in virtual time ([the run](../failover-at-scale.md#the-directory)).
- **Symptom:** one client at 1,667 transfers/s fetched 58 pages of routes, 779 KiB, within 0.2 s of the election. Its timestamps take 1 KiB in that time.
- **Cause:** each failed call to a silent store, and each expired deadline, queued a look-up of 128 routes, and a process sent those back to back.
- **Fix:** such look-ups are 100 ms apart, and are dropped once the route has a leader. They stay immediate after a range mismatch, and if no cached replica responds.
- **Cost:** a process learns most new leaders from a redirect, which is at most one round trip for each range.
- **Tests:** `TestElectionOfManyRangesCausesFewLookups` has 71 look-ups without the fix, for a bound of 12. `TestLookupsAreNotPacedIfNoCachedReplicaResponds` covers the exception.
