# Large requests made the gateway refuse every `ExecuteCalls`

- **Found by:** a model's review of [the reserve for small requests](gateway-caller-takes-all-memory.md); a test then reproduced it.
- **Symptom:** beside 47 stalled uploads, an `ExecuteCalls` with one small call got `OVERLOADED`, while that call alone succeeded.
- **Cause:** each call counts as 64 KiB, so every `ExecuteCalls` exceeded the 128 KiB of a small request.
- **Fix:** one that counts as at most 512 KiB without that overhead may use half of the reserve. The other half stays for single calls, which 63
  full requests that wait for an unavailable range could otherwise starve.
- **Cost:** beside such requests, single calls have 64 MiB of their own instead of 128, which is about 1,000 calls.
- **Tests:** `TestLargeRequestsLeaveMemoryForSmallOnes`, `TestExecuteCallsLeavesMemoryForSingleCalls`.
