# The status missed a store that crashed every 11 s or more

- **Found by:** a model's review, and then reproduced on real processes.
- **Symptom:** between the crashes `status` had no problem and `perkv_meta_down_stores` was 0, so no alert fired.
- **Cause:** meta counted only runs of less than 10 s.
- **Fix:** it also reports three crashes with less than 10 min between them, until a process has run twice as long as the longest
  of those. Graceful stops do not count. No repair follows, because the store catches up between the crashes.
- **Cost:** the report outlasts the fault by up to 10 min. A meta leader counts only the runs whose start it has seen.
- **Test:** `TestStoreThatKeepsCrashingAfterLongerRunsIsReported`.
