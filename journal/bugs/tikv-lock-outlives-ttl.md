# A TiKV lock outlived its TTL behind a load balancer

- **Found by:** a model-run test with two front ends.
- **Symptom:** the lock of a crashed client blocked a writer for 33 s instead of 3, after its transaction had been open for 30 s.
- **Cause:** client-go states the TTL from the start timestamp. The front end subtracted the age by the last timestamp that it had
  fetched, and the client's timestamp requests went to the other one.
- **Fix:** it fetches a timestamp if the TTL seems longer than 3.5 s.
- **Cost:** that request, also for each prewrite and heartbeat of a large transaction.
- **Test:** `TestLockOfAnOldTransactionExpiresOnAnIdleFrontEnd`.
