# Interleaved locks with long primary keys crashed a store

- **Found by:** model-run tests of disk faults and of large transactions.
- **Symptom:** concurrent transactions of about 20 MB, with primary keys of 4 KiB and alternating keys, took a store to four times
  its memory limit, or made Pebble panic with `batch too large`. A restart replayed the locks and failed again.
- **Cause:** checkpoints and snapshots listed locks in key order, and repeated the primary key whenever the next lock belonged to
  another transaction. Admission did not count primary keys.
- **Fix:** both group the locks that share a long primary key, in the unchanged format. The lock size includes each such key once,
  which also bounds many small prewrites with long primary keys. A store admits at most 2 GiB of locks under any memory limit,
  because a checkpoint is one batch. Checksums keep the key order: they hash one page at a time, and must be equal on all replicas.
- **Rejected:** a table of headers in each checkpoint changes the format, and gains nothing.
- **Cost:** a map look-up for each lock whose primary key exceeds 64 bytes.
- **Test:** `TestInterleavedLocksWithLongPrimaryKeysTakeNoMoreSpaceThanTheirMemory`, `TestLockSizeIncludesEachLongPrimaryKeyOnce`.
  The limit of 2 GiB has no test.
