# The TiKV front end failed gzip requests

- **Found by:** a model-run test of the TiKV front end.
- **Symptom:** gzip failed with EOF.
- **Cause:** no decompressor was set.
- **Fix:** the front end decompresses gzip.
- **Cost:** none recorded.
- **Test:** `TestTiKVFrontEndAcceptsGzipRequests`.
