# An unreadable directory retired an intact store

- **Found by:** a model-run test of [the check for missing files](missing-marker-erases-tables.md), which introduced it. 68fe341 does
  not have the bug.
- **Symptom:** after a `chown` without `-R`, a lack of descriptors or one I/O error at the start of two stores, acknowledged keys were
  unreadable for good.
- **Cause:** every error of listing `log/` or `engine/` counted as a lost log.
- **Fix:** only a missing or empty directory does. Any other error ends the process and changes nothing.
- **Cost:** none.
- **Test:** `TestUnreadableDirectoryRetiresNoNode`.
