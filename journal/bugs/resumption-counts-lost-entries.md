# An old disk resumed its id on a peer's lost entries

- **Found by:** a check of [the resumption of old disks](old-disks-on-two-stores.md); the record does not say whose.
- **Symptom:** an old disk resumed its id. The newest disk, which had the only copy of a commit, then counted as old.
- **Cause:** the reported end of a peer's salvaged log includes its lost entries, and counted as a copy.
- **Fix:** only the end of a complete log counts (eeba0cf).
- **Cost:** none recorded.
- **Test:** `TestOldDiskDoesNotResumeBesideAStoreThatHasLostTheEntryToo`.
