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
- **What remained:** batches of 65 to 256 operations needed 1.5 s to meet at an overlap home, and with several clients they never did. Two of them share about three keys, so a client's set missed most further
  batches. Those waited for a second at their own homes, where they starved the overlap home until its set expired.
- **Second fix:** one threshold of 64 keys replaces that of 256 operations. Such a batch leaves an ordinary home as soon as over 8 keys are busy. Its client then adds all of its keys to the set, and repeats it at the
  overlap home. Only one that loses there becomes a transaction.

  Commits a second in the last full second, failed calls and the slowest call, with 64 callers on 20,000 wallets. Each is one run of 2 to 8 s in virtual time, with syncs of 2 ms. One caller commits about 65 a second in the first four rows.

  | Operations, clients, ranges, round trip | Before | All keys in the set, alone | Both changes |
  | --- | --- | --- | --- |
  | 250, 1, 6, 1 ms | 1,920; 0; 1.7 s | 2,176; 0; 1.2 s | 2,176; 0; 0.06 s |
  | 250, 16, 6, 1 ms | 36; 0; 5.1 s | 1,920; 0; 2.2 s | 2,112; 0; 0.13 s |
  | 250, 64, 6, 1 ms | 1; 0; 6.2 s | 28; 3; 8 s | 2,176; 0; 0.09 s |
  | 1,000, 16, 6, 1 ms | 45; 0; 1.7 s | | 576; 0; 0.15 s |
  | 250, 8, 60, 16 ms | 8; 38; 8 s | 448; 0; 6.9 s | 448; 0; 0.9 s |
  | 1,000, 8, 60, 16 ms | 4; 49; 8 s | | 96; 0; 1.3 s |

  Leaving early without going to the overlap home gave 4 to 50 a second, as transactions.
- **Cost:** a client of the release runs a batch of 65 to 256 keys as a transaction once over 8 are busy. Batches of up to 64 keys are unchanged: 64 clients with 60 keys commit 250 a second, three times one caller's rate.
- **Tests:** `TestOverlappingLargeBatchesAreNoSlowerThanSequentialOnes` and `TestLargeBatchesOfManyClientsMeetAtAnOverlapHome`.
