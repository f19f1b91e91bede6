# A meta member never learnt that a store had registered

- **Found by:** a model's review, and then in virtual time.
- **Symptom:** the cluster restarted while one store was down. Two members later returned on old disks, and did not
  [resume](meta-majority-on-old-disks.md) beside the intact follower. Meta had no leader.
- **Cause:** a store that awaits its registration counts only if every witness answers. The follower had asked each store once, before its registration.
- **Fix:** it asks such stores again until the witnesses have confirmed its log. What counts as a confirmation is unchanged.
- **Cost:** until then, one call to each such store per poll, which is every 0.1 to 1 s.
- **Test:** `TestOldMetaDisksResumeBesideAHolderThatStartedBeforeTheStores`.
