# A TiKV transaction exceeded the limit on keys

- **Found by:** a model-run test of the TiKV front end.
- **Symptom:** a transaction of 600,000 keys committed.
- **Cause:** `txn_size` was ignored.
- **Fix:** the front end refuses over 500,000 keys. The limit of 100 MiB stays unchecked, because no request states the total.
- **Cost:** none recorded.
- **Test:** `TestTransactionAboveKeyLimitIsRefused`.
