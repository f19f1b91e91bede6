# The TiKV front end gave misleading answers

- **Found by:** a model-run test of the TiKV front end.
- **Symptoms:** a scan of an unavailable range blocked for 24 minutes; gzip failed with EOF; a heartbeat reported a TTL below
  that of its lock; a status check that rolled back reported no action; a transaction of 600,000 keys committed; a get
  at 2^64-1 invalidated a pending commit timestamp.
- **Causes:** every transient error was `ServerIsBusy`, which client-go hardly counts against its budget; no decompressor was
  set; the heartbeat echoed its request; stores did not report the rollback; `txn_size` was ignored.
- **Fix:** only overload is `ServerIsBusy`, and a retry that times out fails. The front end decompresses gzip, reads the TTL,
  reports the action and refuses over 500,000 keys. That get asks the primary without a push.
- **Cost:** a heartbeat takes a second request. A call no longer outlasts an outage of twice `--timeout`. The limit of 100
  MiB stays unchecked, because no request states the total.
- **Tests:** `TestCallsOnAnUnavailableRangeFail`, `TestTiKVFrontEndAcceptsGzipRequests`, `TestLockResponsesDescribeTheLock`,
  `TestTransactionAboveKeyLimitIsRefused`, `TestGetOfTheNewestValueDoesNotPushACommit`.
