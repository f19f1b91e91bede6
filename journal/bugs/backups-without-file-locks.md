# Two backups damaged each other on a file system without locks

- **Found by:** a model-run review; a model-run test then showed it by making `fcntl` fail.
- **Symptom:** both backups exited with 0 and failed verification, or a failing one deleted the manifest of the other.
- **Cause:** a backup continued without the lock if the file system had none.
- **Fix:** a backup creates its lock file with `O_EXCL`, and uses no file lock.
- **Cost:** the lock file of a killed backup must be deleted with its other files.
- **Test:** `TestBackupExcludesAnotherWithoutFileLocks`.
