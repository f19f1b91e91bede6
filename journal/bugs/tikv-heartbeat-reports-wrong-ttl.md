# A TiKV heartbeat reported a wrong TTL

- **Found by:** a model-run test of the TiKV front end.
- **Symptom:** a heartbeat reported a TTL below that of its lock.
- **Cause:** it echoed its request.
- **Fix:** the front end reads the TTL.
- **Cost:** a heartbeat takes a second request.
- **Test:** `TestLockResponsesDescribeTheLock`.
