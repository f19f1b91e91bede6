# A witness on an old disk stopped the oracle

- **Found by:** a model-run test of real processes, which had passed before the [witnesses](old-meta-disk-votes.md) got a quorum. It failed in 6 of 6 runs.
- **Symptom:** a member and a store were down, and one of the other two stores returned on an old disk. No timestamp was issued, even with all stores running.
- **Cause:** that store retired its id, which was one of two witnesses. Meta marked the id as lost at the successor's first update of fences, which follows
  its registration, which waited for that witness.
- **Fix:** the registration marks it. The proof is the same: the directory itself names the id as its former one.
- **Cost:** none.
- **Test:** `TestWitnessOnAnOldDiskRegistersUnderANewID`. The first case then passed in 3 of 3 runs.
