# A meta restart 2 s after the loss of a zone waited for the operator

- **Found by:** a model-run test of an earlier fix, which had also raised the delay in its test from 2 s to 4 s.
- **Symptom:** a member and half of the stores died. A restart of a second member 2 s later left meta without a leader.
- **Cause:** the member needed the dead stores until they counted as down, after 3 s.
- **Fix:** a store ceases to be a [witness](old-meta-disk-votes.md) after 1 s of silence, if a member is absent too. An earlier restart still waits, even a graceful
  one: a record of the stop would be in an image of that disk too, and only the dead nodes could reveal a later run.
- **Cost:** three meta entries when a store is silent for 1 s, and three when it returns.
- **Test:** `TestMetaServesAndRestartsAfterTheLossOfAZoneWithMostStores`, with 2 s again. It fails with a silence of 3 s.
  `TestGracefullyStoppedClusterStartsWithoutOneMember` passed before this fix too. It fails if restarted witnesses do not count.
