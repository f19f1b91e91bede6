# `DeleteRange` did not finish beside writes

- **Found by:** a model-run test of [the bound on a deletion](abandoned-delete-range.md), which introduced it. 68fe341 does not have the bug.
- **Symptom:** with 500 writes a second to a span of 20,000 rows, the call had not returned after 200 s.
- **Cause:** each row above the bound was found by one failed transaction and a backoff, and their number grew meanwhile.
- **Fix:** the scan that lists the keys omits those rows (`ScanRequest.max_commit_ts`).
- **Relative:** [concurrent deletions aborted each other](concurrent-deletions-abort-each-other.md).
- **Cost:** one field in wire 3.
- **Test:** `TestDeletionPassesOverwrittenRowsWithoutConflicts`.
