# A restore succeeded although it had skipped rows

- **Found by:** a model-run test of the operator's tools.
- **Symptom:** an application wrote a key before the restore reached it. The restore exited with 0, and the key did not
  have the backup's value.
- **Cause:** `LoadRows` skips a key that has a value, and only a resumed run compared the cluster with the backup,
  before it loaded each file.
- **Fix:** every run ends by comparing one snapshot of the whole cluster with the backup. That also finds overwritten,
  deleted and added keys. A run that no longer owns the restore at that snapshot reports the takeover.
- **Rejected:** counting the skipped rows. A retry skips the rows of its own first attempt, and a count misses writes
  after the load.
- **Cost:** a restore reads every file once more, and every row back from the cluster.
- **Test:** `TestForeignWriteDuringARestoreIsReported`. `TestReplacedRestoreKeepsTheLaterHistory` expected success from
  a run that had been taken over, against docs/backup.md. It now expects the documented error, and checks the history as
  before.
