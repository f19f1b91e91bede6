# A repeated restore resolved its time again

- **Found by:** a model-run tester, on real processes.
- **Symptom:** `restore --at "4s ago"` was interrupted and repeated as its message advised. It restored the faulty write, and exited 0. A run without `--at` went
  on to the newest time too.
- **Cause:** the marker recorded the progress, but not the task.
- **Fix:** it records the mode, the resolved time and the id of the backup. A later run finishes that task or fails, unless `--change-target` changes the time. The
  message of an interruption names the resolved time. Accepting any absolute time was rejected, because `--at "$(date ...)"` moves as well.
- **Test:** `TestRepeatedRestoreKeepsTheTimeOfItsFirstRun`, `TestRepeatedRestoreRejectsAnotherBackupOfItsCluster`.
- **Cost:** three fields in the marker, which the last release ignores. A marker that it wrote has no task, so the first run of this build sets one.
