# The I/O counters disabled the ballast of every node process

- **Found by:** model-run tests on real file systems that another program keeps at 0 available bytes. The previous release passes them.
- **Symptom:** 60 of 60 deletes failed with `ErrDiskFull`. Restarted stores waited for space for ever, so 60 of 60 reads failed too.
- **Cause:** the binary wraps its file system to count writes and syncs. The wrapped files had only the methods of `vfs.File`, which lacks
  `Truncate`. The ballast took that for a file system without support, and silently held nothing. Tests in one process inject a file system
  without that wrapper, so none of them failed.
- **Wrong guess:** `status` named the witnesses, so their saves and the new files were suspected. The witnesses overwrite their file in place, and
  the incident outbox and the identity file are written through the ballast. A listing of the data directory showed a ballast of 0 bytes.
- **Fix:** the wrapper of a `fsutil.TruncatableFile` is one too. The ballast has the only type assertion on a file.
- **Tests:** `TestBallastServesWritesThroughTheCountingFS` fails with `ENOSPC` without the fix. `TestEveryNodeProcessAllocatesItsBallast` checks
  the binary, and so any later wrapper; without the fix it finds no blocks on either kind of node. Each failed in 3 of 3 runs.
