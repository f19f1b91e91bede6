# One large TiKV transaction made the log unreadable

- **Found by:** a model-run tester, on real processes.
- **Symptom:** after a commit of 280 MiB, `status` and the exit code reported success, and every restore failed.
- **Cause:** the reader's limit came from `kv.MaxTransactionSize`, which the TiKV front end does not enforce. The writer checked nothing.
- **Fix:** the limit is that of the feed, 1 GiB for a commit. The writer runs the reader's validation. What either the feed or the validation rejects causes a gap and a
  new base, instead of endless retries.
- **Test:** `TestLogObjectWithACommitOf260MiBIsReadable`, `TestWriterRejectsABlockThatTheReaderWouldReject`. No test commits over 1 GiB.
- **Cost:** the writer decodes each block once. Existing large objects become readable.
