# Repairs queued for an empty store that loses large packets

- **Found by:** a model's reading of [an earlier fix](stuck-store-is-a-repair-target.md), and then a test in virtual time.
- **Symptom:** 18 ranges of 1 MiB were not repaired within a minute, although a healthy target had space.
- **Cause:** an empty store has the lowest score, and no voter that a leader could report as stuck. Each range tried it, four at a time, and
  only the range whose copy had timed out avoided it afterwards.
- **Fix:** a store to which a copy has not advanced for 15 s gets only the repairs that no other store can take, unless the
  source is down or faulty.
- **Cost:** a healthy store gets no other replicas for a minute after a copy has stalled for another reason. The first four copies
  still wait for their timeout, of 15 s plus 1 s for each MiB.
- **Tests:** `TestRepairsLeaveAnEmptyStoreThatLosesLargeFrames`, `TestStalledCopyExcludesItsTargetUnlessTheSourceIsFaulty`.
