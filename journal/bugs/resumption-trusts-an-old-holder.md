# Members resumed beside a member that was on an old disk too

- **Found by:** a model-run test of the [resumption](meta-majority-on-old-disks.md), which caused it.
- **Symptom:** all three members were on old disks, and a hold was lost.
- **Cause:** a member that had started without the stores counted as intact.
- **Fix:** it offers its log only once the witnesses have found it current.
- **Cost:** none.
- **Test:** `TestNoMemberResumesBesideAHolderOnAnOldDisk`.
