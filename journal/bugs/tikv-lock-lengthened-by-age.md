# A large TiKV prewrite lengthened its lock by the transaction's age

- **Found by:** a model-run test of [the fix for slow uploads](slow-tikv-upload-rolls-back.md), which caused it.
- **Symptom:** a crashed client that had been idle for 20 s before one large prewrite blocked writers for 20 s instead of 3.
- **Cause:** the prewrite lengthened the primary's TTL to the transaction's age.
- **Fix:** it uses the upload's duration (3f9c0f1).
- **Cost:** none recorded.
- **Test:** `TestLargeLockOfAnOldTransactionExpiresOnTime`.
