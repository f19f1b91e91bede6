# The removal of a full store skipped the space check

- **Found by:** a model's reading of the removal check, and then a test in virtual time.
- **Symptom:** `node remove` accepted a live store whose replicas fitted nowhere, so its drain could not finish.
- **Cause:** the check exempts faulty stores. Leaders withhold entries from a critical disk, and then report its voters as stuck.
- **Fix:** a store with a full disk is checked, unless it is down, stalled or in a crash loop.
- **Cost:** such a store can be removed only once its replicas fit on the others.
- **Test:** `TestRemovalOfAFullLaggingStoreChecksTheSpace`.
