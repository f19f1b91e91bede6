# A TiKV transaction whose upload took over 20 s was rolled back

- **Found by:** a model's review of the TiKV front end; a test on real processes then reproduced it.
- **Symptom:** 20 MiB at 600 KiB/s failed after 34 s with `TxnLockNotFound`, without any other client.
- **Cause:** client-go sets a TTL of 3 to 20 s, and sends no heartbeat below 32 MiB. TiKV rolls an expired lock back only if a request meets it, but
  perkv's leaders sweep it.
- **Fix:** a prewrite of at least 16 KiB, the size of client-go's batches, restarts the primary's TTL, and lengthens it to the upload's duration, up to 20 s.
- **Regression:** [the first version used the transaction's age](tikv-lock-lengthened-by-age.md).
- **Limit:** an upload in which no prewrite arrives for a whole TTL cannot be told from a crashed client.
- **Cost:** one unreplicated request for each such prewrite; not measured. If a client crashes during a slow upload, its locks can block writers for 20 s.
- **Test:** `TestPrewritesKeepASlowUploadAlive`.
