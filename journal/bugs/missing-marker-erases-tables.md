# A missing manifest marker erased the tables

- **Found by:** a model-run test that removed files of a store.
- **Symptom:** a store that started without `marker.manifest.*` deleted every table.
- **Cause:** Pebble took the directory for a new database, and deleted the tables that it did not know.
- **Fix:** tables without a marker, and a missing engine or log directory, are reported as corruption. The files are
  kept.
- **Cost:** data directory format 2.
- **Test:** `TestNodeWithAMissingOrTruncatedFileReportsCorruptionOrRecovers`.
