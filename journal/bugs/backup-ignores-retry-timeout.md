# A backup that began during an outage ignored `--retry-timeout`

- **Found by:** a model's reading of the command, and then a test on real processes.
- **Symptom:** it failed after `--timeout`, 10 s by default, although failovers are retried for `--retry-timeout`.
- **Cause:** the snapshot was opened under `--timeout`.
- **Fix:** only the connection uses `--timeout`.
- **Cost:** none.
- **Tests:** `TestBackupWaitsForItsSnapshotUntilTheRetryTimeout`.
