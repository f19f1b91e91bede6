# A repair during its stop made a store on an old disk retire

- **Found by:** a model-run test of [the resumption of old disks](old-disks-on-two-stores.md).
- **Symptom:** two stopped stores returned on old disks after the repair had replaced their replicas of other ranges. They retired, and the
  range that needed them stayed unavailable.
- **Cause:** peers reported only the groups in which the store still voted, so the entries of the repaired ranges seemed to exist nowhere.
- **Fix:** the query names the groups of the final logs (bf5d0de).
- **Cost:** one more field in the position request.
- **Test:** `TestRangeSurvivesOldDisksOnTwoStoresWhoseOtherRangesWereRepaired`.
