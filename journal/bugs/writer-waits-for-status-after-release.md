# A writer kept waiting for a status after the lock was gone

- **Found by:** a model-run test with one late store.
- **Symptom:** a writer that had asked the primary of an overdue lock waited for the answer, for 1.7 s if it was lost, although the
  lock had been removed meanwhile.
- **Cause:** only readers watched the lock during a look-up.
- **Fix:** writers do too. They resume at the lock's removal, not when it gets its commit timestamp, since the key is not free then.
- **Cost:** one goroutine for each such look-up.
- **Test:** `TestWriterStopsWaitingForAStatusOnceTheLockIsGone`.
