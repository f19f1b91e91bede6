# A stale range report made stores delete every replica

- **Found:** by a model-run test on real processes.
- **Symptom:** after a change of the meta leader, the three stores of a range were removed while they were down, and deleted
  their data.
- **Cause:** meta finished a removal once its directory omitted the store. The directory held the report of a deposed leader.
- **Fix:** meta then starts a removal check. Range leaders confirm their leadership with a quorum, and report the spans that omit
  the store. The removal waits until those cover every key.
- **Cost:** a removal waits for one more replica scan (every 500 ms), and for as long as any range is unavailable. New heartbeat
  fields.
- **Tests:** `TestUnconfirmedRangeReportReleasesNoStore`, `TestRemovalCheckNeedsCurrentAnswersForEveryKey`.
