# Overlapping batches exhausted a store's wait limit

- **Found by:** a model-run test of [the fix for overlapping batches](bug-overlapping-batches-livelock.md), on real processes.
- **Symptom:** with 3,000 callers of 8 contended keys each, calls got `ErrOverloaded`, although a store admits 16,384 batches, or missed a
  deadline of 10 s. Commits paused for up to 3.5 s. So did 128 callers with 120 of 240 keys.
- **Cause:** batches of different homes commit one after another on a common key, a few hundred a second, and each has a request that waits
  for every busy key. A store admits 4,096 waits and refuses the oldest batch as often as any other, while the younger ones wait for it.
  Every wait also ends after 500 ms and is repeated, so the rate fell as the queue grew.
- **Fix:** such batches meet at one *overlap home*, a shared home at which they have one reservation for each key and commit in groups.
  A home only coordinates, so its choice cannot affect isolation or the outcome of a batch.
  - A store redirects a batch that finds other homes at two hot keys besides its home key, a bulk request that finds one, and a batch that would wait while
    half of the waits are in use. The other half remains for overlap homes and transactions.
  - A client uses the range of the lowest hot key of its recent overlapping batches, so clients with the same hot keys agree. It avoids a
    range that is failing.
  - For a second after a redirect, batches with three hot keys go there at once, and retries stay there.
  - A group waits half a lock time for members that are not ready. Otherwise the first ready member often committed alone.
  - After a loss, a large batch there queues for each key with its own age. With only bulk requests, which have the age of any member, the
    home and large transactions waited for each other, and nothing committed for 8 to 10 s in 2 of 3 runs. Six runs then had no gap above 0.7 s.
  - Only the oldest large batch of an overlap home continues as a transaction.
- **Result:** 3 real stores and the callers on 7 vCPUs, 15 s with a deadline of 10 s. The machine was busier in the runs before the fix.
  Two more runs of 5 s of the first and third row failed no call either.

  | Keys of a batch | Callers | Commits, before | Failed calls | Commits, after | Failed calls | Slowest, s |
  | --- | --: | --: | --: | --: | --: | --: |
  | 8 of 1,000 | 3,000 | 1,762 | 4,624 | 382,628 | 0 | 1.7 |
  | 8 of 60 | 3,000 | 2,156 | 4,306 | 462,065 | 0 | 4.7 |
  | 120 of 240 | 128 | 116 | 152 | 61,901 | 0 | 0.4 |
  | A payer and 16 of 1,000 | 1,500 | 121 | 2,903 | 176,935 | 0 | 1.6 |

  On earlier versions of the fix, the clients' own overload limit refused 4 to 5% of the calls in a run with 15,000 callers and in one
  with 3,000. All callers start at once, and until the keys have ranks they use several overlap homes.
- **Failed attempts:**
  - Admitting the first waiters of each key beyond the limit gained nothing.
  - An overlap home in the range of each batch's own lowest key gave several that took turns: about 300 commits/s, and missed deadlines.
  - Returning to the own home after a timeout collapsed 8 of 60 keys to under 100/s. Those batches were the oldest, and took every key from the groups.
  - Counting any two busy keys also redirected plain transfers: from shared homes, and past the reservations of their own attempt on a
    failed store. Some then took a second longer in a failover (`TestTransfersBetweenTwoWalletsUseNoOverlapHome`).
  - A redirect at 8 waiting homes of one key was not needed.
- **Cost:** three fields and a status in wire 3. A batch in flight at an overlap home depends on that range, even without a key in it: if the
  range loses its majority, the outcome stays unknown and its group's keys stay locked until it returns. One store coordinates a client's
  overlapping batches, at most 8,192. With 32 callers of `RunTransaction` beside 32 of `ExecuteBatch`, on 8 of 60 keys, 392 and 386 calls
  committed in 6 s instead of 697, and the slowest took 2.0 s instead of 1.0.
- **Tests:** `TestWaitLimitAdmitsOverlappingBatches`, `TestManyOverlappingBatchesMeetTheirDeadlines`,
  `TestOverlappingBatchesSurviveAFailoverOfTheirHome`, `TestOverlappingBatchesLeaveAnUnavailableHome`.
  `TestLargeBatchesOfAnOverlapHomeAndLargeTransactionsMakeProgress` fails in only 2 of 42 runs without its part of the fix.
