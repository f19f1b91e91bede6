# A recovery made a range of a fenced primary writable again
- **Found:** by a model-run tester on real processes. One store was down during `promote`, and was the only survivor of a later loss.
- **Symptom:** `perkv put` committed on the replaced cluster. By reading, an empty range of a standby was writable too, and a survivor that had missed the end of a restore stayed read-only.
- **Cause:** the rebuilt range copied its restore state from its source alone.
- **Fix:** it gets the latest state of the source, of meta's lineage and restore record, and of the directory. That state only advances, so the latest is right.
- **Test:** `TestRebuiltRangeHasTheRestoreStateThatItsSourceMissed`.
- **Cost:** two requests to meta.
