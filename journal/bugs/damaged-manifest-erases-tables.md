# One flipped bit in the manifest erased the tables

- **Found by:** a model-run test of disk faults.
- **Symptom:** the next start deleted every table.
- **Cause:** Pebble opens a damaged manifest at its last valid record, and deletes the tables that later records added.
- **Fix:** the engine records the size and hash of the manifest after each sync, and verifies them before it opens.
  Damage from before the first start of this version is not detected.
- **Cost:** one more `fdatasync` for each sync of the manifest.
- **Test:** `TestDamagedManifestIsReportedAndNoFileIsDeleted`.
