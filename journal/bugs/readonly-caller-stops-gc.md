# Open: a `readonly` caller stops GC for as long as it stays connected

- **Found by:** a model's review of the stated limits.
- **Symptom:** an open snapshot keeps every later version, so the disks can fill. If `perkv snapshot release` deletes its hold before GC has passed the snapshot, the hold returns.
- **Cause:** the role bounds the TTL of a hold, but not its age, and meta does not remember a release, so the client's next renewal creates the hold again.
- **Fix:** none yet. It needs a bound on the age, which must allow a long backup, and a replicated record of a release.
- **Test:** `TestOperatorEndsTheHoldOfAnOpenSnapshot` is an expected failure.
