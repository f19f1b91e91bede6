# A range never split beside LoadRows, and loads starved each other

- **Found by:** two model-run testers, on real processes.
- **Symptom:** one caller that loaded 3.5 MB/s grew a range to 139 MiB under a `range-size` of 16 MiB. `range split` timed out beside a
  loader on links of 5 ms. Of 128 concurrent loaders, 1 to 3% reached a timeout of 8 s, at a median of 1.1 s.
- **Cause:** each load raises the range version. A split was proposed under the version from before its search for a key and its call to meta.
  Loads and splits polled for the suspension, without a queue. The size check skipped a suspended range.
- **Fix:** a suspension takes a FIFO mutex, and runs under the view that is current then. Loads queue on a second mutex first, so a split waits
  for one load. The size check includes suspended ranges.
- **What failed:** with the queue alone, the GC safe point stood still in virtual time. The report of settled spans skipped a suspended range, and
  needed a view that outlived a confirmation. It now excludes suspensions for that round trip, and so does the removal check.
- **Cost:** a load can wait for one confirmation of those reports. A request whose evaluation outlasts the gap between two loads is still repeated.
- **What a tester found:** the queue had no bound, so after an overload it loaded abandoned rows for 17 to over 40 s. A load now waits at most 3 s. While 128 callers with
  deadlines of 1 s or less kept overloading one range, it still served mostly those that had left. A load now leaves the queue at [its deadline](../deadlines.md), and one whose turn has begun is finished.
- **Tests:** `TestQueueOfAbandonedLoadsDrainsWithinSeconds`, `TestOverloadedRangeLoadsRowsOfCallersThatStillWait`, `TestRangeSplitsBySizeDuringLoads`, `TestRequestedSplitPrecedesQueuedLoads`, `TestConcurrentLoadsRunInArrivalOrder`,
  `TestSafePointAdvancesDuringLoads`.
