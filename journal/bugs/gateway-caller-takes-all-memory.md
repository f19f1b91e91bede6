# One caller's large requests made the gateway refuse every call

- **Found by:** a model's review of the gateway; tests then reproduced it.
- **Symptom:** about 160 stalled uploads on one connection made every small batch fail with `OVERLOADED`. Open transactions that
  filled `--max-buffered-size` did the same to every small transaction.
- **Cause:** only the charge for decoding left a reserve.
- **Fix:** every charge of a request above 128 KiB leaves a quarter of the budget, and transactions of up to 64 KiB may use an eighth more
  than theirs. A refused charge is never added. Small reads were already exempt.
- **Rejected:** a share for each caller. Behind a proxy all callers have one address, and a pool has many connections. Large calls therefore
  still compete with each other, and so do small ones.
- **Cost:** large requests have 384 MiB instead of 512, which is 47 full `ExecuteCalls`. Open transactions may take 64 MiB more.
- **Tests:** `TestLargeRequestsLeaveMemoryForSmallOnes`, `TestLargeTransactionsLeaveMemoryForSmallOnes`.
