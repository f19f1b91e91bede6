# A failed engine reread a table without a pause

- **Found by:** a model-run test of disk faults.
- **Symptom:** 8,769 failed opens a second.
- **Cause:** Pebble's collector of table statistics starts again after any error.
- **Fix:** once the engine has failed, each open or read of a table sleeps and returns the failure.
- **Cost:** not measured.
- **Test:** `TestFailedEngineDoesNotRereadADamagedTable`.
