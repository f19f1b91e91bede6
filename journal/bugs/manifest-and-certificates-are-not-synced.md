# Neither `cluster start` nor `certs create` synced its directory

- **Found by:** a model's reading of the commands, and then tests on real processes.
- **Symptom:** a trace showed no sync of `cluster.json`, and none of the directory of new certificates.
- **Cause:** both commands ended with a rename.
- **Fix:** both sync the file and its directory.
- **Cost:** none recorded.
- **Test:** `TestCertificatesAndManifestAreDurable`.
