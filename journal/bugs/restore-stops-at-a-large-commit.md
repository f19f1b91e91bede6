# Open: a commit above a quarter of the memory limit stops a restore or standby

- **Found by:** a model's review of the stated limits.
- **Symptom:** the restore stops before that commit and names it. It continues once the stores have a higher `--memory-limit`; 1 GiB suffices for any commit.
- **Cause:** each commit is replayed as one transaction, whose locks must fit a quarter of a store's memory limit.
- **Fix:** none yet. An unfinished restore has no readers and could divide the commit; a standby has readers, which must see it whole.
- **Test:** `TestRestoreReplaysACommitAboveAQuarterOfTheMemoryLimit` is an expected failure.
