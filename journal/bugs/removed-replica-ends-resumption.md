# A removed replica's membership made two stores on old disks retire

- **Found by:** a model-run test of the [resumption of old disks](old-disks-on-two-stores.md), on real processes, in 6 of 6 runs.
- **Symptom:** a range had moved away from a store that was down. That store returned together with two voters on old disks. Both retired their ids,
  so the range lost its majority, although the third voter had every entry.
- **Cause:** a store retires if each of its ranges has a running majority without it, and any reported membership counted.
- **Fix:** only the membership with the highest version counts. The first case then passed in 3 of 3 runs.
- **Cost:** none.
- **Test:** `TestRangeSurvivesOldDisksOnTwoStoresBesideARemovedReplica`.
