# Installing a snapshot stalled every write of the store

- **Found by:** a model-run review of the storage engine.
- **Symptom:** a write took 903 ms instead of 0.25 ms while a snapshot was installed beside a running flush.
- **Cause:** an ingestion that overlaps a memtable waits for its flush, with all later writes behind it. The receiver flushed
  beforehand if a flag said that a range had been split or removed, but any flush cleared the flag when it started. Unflushed writes of
  the replica that the snapshot replaces were not considered at all.
- **Fix:** flushes are numbered. Each range, and the last split or removal, records the flush that covers it, and the receiver waits
  for that one. A replica that writes between that wait and the installation can still cause a stall.
- **Rejected:** a flush before every snapshot adds a sublevel for each replica of a repair.
- **Cost:** two atomic operations for each batch.
- **Test:** `TestSnapshotIsNotIngestedBeforeItsSpanIsFlushed`.
