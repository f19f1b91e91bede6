# A slow TiKV scan restarted without end

- **Found by:** a model-run test of the TiKV front end.
- **Symptom:** a scan over 37 million invisible keys took 31 s natively, and had not returned through client-go after 104 s.
- **Cause:** `--timeout` limited the whole request, and the retry started at the same key.
- **Fix:** it limits each page. Shortly before the client's own timeout of 60 s, the scan fails with an error that names the
  cause.
- **Cost:** an abandoned scan may run for 57 s.
- **Test:** `TestScanOutlastsTheRequestTimeout`.
