# An encrypted backup sorted its backlog in plaintext

- **Found by:** a model-run review of the documented limits.
- **Symptom:** over 32 MiB of backlog went to an unencrypted temporary file.
- **Cause:** the feed's sort knew nothing of the backup's key.
- **Fix:** each run of every feed is encrypted with AES-CTR and its own random key, which stays in memory. Disabling the file would have made each shorter interval scan the cluster again.
- **Test:** `TestTemporaryFileHoldsNoPlaintext`.
- **Cost:** one pass of AES over the file in each direction; not measured.
