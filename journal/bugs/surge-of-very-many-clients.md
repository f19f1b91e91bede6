# Open: a surge from more clients than the stores admit calls loses goodput

- **Found by:** the model of [retries that successes pay for](../success-paid-retries.md).
- **Symptom:** at three times the capacity, 600 clients of one store commit 69% of it in seconds 2 and 3. 200 clients commit 81% at first, and 88% afterwards. The target is 85%.
- **Cause:** a limit falls by at most a fifth in 100 ms, and never below one call, while a store admits about 512. The excess is rejected, and in the model a rejection costs a quarter of a request.
- **Fix:** none. A limit below one call would need pauses between a client's calls.
- **Test:** `TestSurgeOfMoreClientsThanAStoreAdmitsKeepsTheGoodput` is an expected failure.
