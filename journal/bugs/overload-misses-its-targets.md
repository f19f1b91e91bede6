# Open: an overload misses its targets

- **Found by:** the measurements in [overload.md](../overload.md). Both tests need `-measure`, and keep their limits.
- **Symptom:** `TestOP5OverloadKeepsThroughputAndRecovers` missed a target in 2 of 15 runs. `TestOrphanedLocksBarelyDelayReadsOrTransfers`
  exceeds its 100 ms for the slowest read with 5 stores at 4,000 transfers/s.
- **Repeated** once each, on 12 vCPUs that other jobs saturated. The overload committed 77% of the peak. The slowest reads took 208 and 239 ms
  with orphaned locks, and 194 and 244 ms without. The closed loop also failed, at 55% of its rate.
- **Repeated** three times each with 3 stores on 8 vCPUs of a shared machine. The overload committed 99, 63 and 114% of the peak, and the second run
  recovered late. Orphaned locks missed one limit in each run: twice the read p99 (6.7 against 2.9 ms, 5.8 against 2.1), once the closed loop (85%).
  The p99 without them varied from 2.1 to 6.3 ms.
- **Repeated** on 7 vCPUs without other jobs. The host still withheld 3 to 25% of their time.
  - The overload committed 90, 80 (a miss), 65, 87 and 83% of the peak. The four runs whose recovery was read all recovered in time. In the traced run the
    stores were as busy as at the peak (11 to 14% idle in most samples), and the host mostly withheld 16 to 21% of their time, against 5 to 15% at the peak.
  - Orphaned locks met every limit in two runs. The read p99 with them was 0.6 to 1.9 times that without, and the closed loop kept 95 and 106%.
- **Cause:** the slow reads do not come from orphaned locks. No defect was found behind the other misses, which are as large as the host's variation.
- **Fix:** with [fewer calls in flight at saturated stores](../backlogs.md), the overload committed 97, 95 and 92% of the peak, so that target is an ordinary assertion.
  The later p99, which one of those runs missed, stays an expected failure.
- **Repeated** with 5 stores at 4,000 transfers/s, on 8 vCPUs without other jobs: orphaned locks met every limit in 3 of 3 runs. The slowest read took 15 to 29 ms, the read
  p99 was 1.0 to 1.7 times that without them, and the closed loop kept 98 to 99%. That test is now an ordinary assertion.
- **Cost:** none.
- **Repeated** on 8 vCPUs with 200,000 wallets or more. Where the stores set the peak, the test passed: 94% with 4 + 4 vCPUs and 87% with 3 + 5, one run each. With 5 + 3 the client sets it, and the test kept
  48 to 56% in four runs, 64% once the limit no longer counted the client's run queue as network latency, and 59% before any of [those changes](../backlogs.md#the-limit-on-a-slow-network). On 20,000 wallets it
  kept 78 to 83%: lock waits of 0.6 s cost most of the first two seconds. [Arrivals that alone saturate the client](../backlogs.md#arrivals-that-alone-saturate-the-client) remain.
