# A TiKV snapshot stopped reading 100 s into an outage of meta

- **Found by:** a model-run test of the TiKV front end.
- **Symptom:** reads failed with "start timestamp may fall behind safe point", while a native snapshot kept reading.
- **Cause:** client-go polls the safe point, and the front end failed the poll without meta.
- **Fix:** after 1 s it answers with the last value. The stores enforce their own safe point.
- **Cost:** `GetGCSafePoint` can be outdated during an outage.
- **Test:** `TestSafePointIsAnsweredWithoutMeta`.
