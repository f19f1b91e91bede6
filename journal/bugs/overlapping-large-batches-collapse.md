# Many overlapping large batches collapsed

- **Found by:** a model-run tester, on real processes that shared three busy cores.
- **Symptom:** callers each credited 1,100 random wallets of 20,000 in one batch, with a deadline of 8 s. In 20 s, 8 callers committed over 430 batches. 64 callers
  committed 31 and 41, while 172 and 161 failed with timeouts or unknown outcomes, not `ErrOverloaded`. A few transfers between those wallets failed too. No answer was wrong.
  In virtual time, 48 such batches take 0.55 s one after another, and about half of them miss a deadline of 2 s when they start together.
- **Cause:** there were two. A batch of 1,100 operations runs as a transaction. Each reserved its whole write set, kept what it had while it waited, and was revoked only by a timer. Each contended key took one
  of a store's 4,096 waits. A batch of 1,000 runs at its home, without a lease: it lost its reservations during its wait, and its home key went to a younger batch that waited for it. After a second the
  batches were spread over homes, an overlap home and transactions. 64 callers committed about one batch a second, on idle processors.
- **Fix:** a request for several keys first waits, without a key, for the older requests that share one (`reservation.SetQueue`). A batch of over 256 operations uses no overlap home, and leaves its own as soon as
  over 8 keys are busy. It continues as a transaction that reserves all keys before its first attempt, with its original priority.
- **What failed:** the queue alone cured the transactions (28 a second with 64 callers, 46 with one), but batches of 1,000 still ran at 0.5 to 13 a second. A TTL that covered the wait changed nothing.
- **Result:** in virtual time, with 60 ranges and syncs of 2 ms, 64 callers commit 17 a second and one caller 36, without a failure. Each turn pays for a second pass over its reservations and for a read.
  On real processes of a host that withheld much CPU time, with 6 ranges, 64 callers reached 54 to 79% of one caller's rate, with one or two timeouts in each run. With 60 ranges they reached 21%,
  and most calls missed their deadline of 8 s.
- **Cost:** large batches with different first keys and many common ones no longer commit in groups. Those with one home key still do.
- **What remains:** batches of 65 to 256 operations still need about 1.5 s to meet at an overlap home. On that host, 64 callers of 250 operations reached 38% of one caller's rate, and a seventh of their calls missed a deadline of 8 s.
- **Test:** `TestOverlappingLargeBatchesAreNoSlowerThanSequentialOnes`.
