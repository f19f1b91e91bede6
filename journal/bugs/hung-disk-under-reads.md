# A hung disk kept its leaders under a read-only load

- **Found:** by a model-run test on real processes.
- **Symptom:** uncached reads failed, and the store stayed leader.
- **Cause:** only log syncs were timed.
- **Fix:** the age of the engine's oldest pending read counts like that of a sync.
- **Cost:** two atomic additions for each file read; not measured.
- **Tests:** `TestReadDelayCoversAHungReadBesideCompletedOnes` covers the measurement, not the leader transfer.
