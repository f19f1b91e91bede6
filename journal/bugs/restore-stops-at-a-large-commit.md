# A commit above a quarter of the memory limit stopped a restore (open for a standby)

- **Found by:** a model's review of the stated limits.
- **Symptom:** the restore stopped before that commit and named it. It continued once the stores had a higher `--memory-limit`; 1 GiB suffices for any commit.
- **Cause:** each commit was replayed as one transaction, whose locks must fit a quarter of a store's memory limit.
- **Fix:** until the cluster has readers, a commit above the step size is divided. That covers a restore, and a standby until it first serves. Each part records `divided_ts` in the marker, so no later run can
  end before that commit. The previous release cannot parse such a marker, and so refuses it.
- **Still open:** a standby that serves, whose readers and whose promotion must see the commit whole. Three designs were examined, and none was built:
  - Returning to the loading phase for the parts. Leaving it again discards the history, which ends the standby's holds and snapshots. Meanwhile it cannot be promoted, so the loss of the backup would turn a
    lag into a loss.
  - Hiding the interval of the parts from reads and feeds. It changes every read path, and has the same gap in the promotion.
  - Lending the locks the block cache's share. That lowers the sufficient limit to about 450 MiB, and removes nothing.
- **Test:** `TestRestoreReplaysACommitAboveAQuarterOfTheMemoryLimit`, `TestRestoreThatHasAppliedAPartOfACommitCannotEndBeforeIt`. `TestStandbyReplaysACommitAboveAQuarterOfTheMemoryLimit` is the expected failure.
- **Cost:** a new field in the marker, only between the parts. A repeated restore starts that commit again.
