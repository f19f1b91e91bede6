# A `DeleteRange` pauses the writes that it cannot overtake

**Problem.** A TiKV `DeleteRange` has no timestamp but its region epoch. A row between that epoch and the request's arrival can be neither deleted, since the call may have
ended before it, nor kept, since the epoch may come from a cache. Beside steady writes every request meets such a row. The front end therefore assumed, after eight refusals,
that the next epoch came from within the call, and [succeeded with rows left](bugs/hand-built-delete-range.md).

The assumption is gone: success now means that no row from before the arrival remains. That leaves progress.

| Option | Result |
| --- | --- |
| Refuse without a limit | Tried earlier: no return after 20 s beside 350 writes a second. |
| Fail after a limit | Safe, but a call beside steady writes always fails. It is what an unfinalized cluster does. |
| Hand out an epoch slightly in the future | Not built. A delayed request would delete a row that was written after its call had failed. |
| Recognize the retry by `is_retry_request` | Not built. The flag does not say which request it repeats. |
| Lock the span's keys | Not built. It cannot stop inserts. |
| Stores delay new rows until the retry arrives | Chosen. One message, gated on finalization, and one atomic load for each prewrite. |

From the second refusal on, the front end tells every store with a replica in the span to delay puts and loads, waits 20 ms for the commits in flight, and refuses. The wait doubles with each
refusal, up to 500 ms. The retry's arrival ends the pause, before any row is deleted, so a long deletion pauses nothing. A store ends it after 1 s. A lost, late or expired pause costs one attempt.
The limit is 12 refusals, which leaves six attempts with the longest wait.

Measured with client-go on real processes that shared three busy cores: 20,000 rows, beside about 700 inserts a second into the span, three runs each. No write failed, and no earlier row remained.

| Round trip to the front end | Duration of the call | Slowest write |
| --- | --- | --- |
| Loopback | 0.46 to 0.53 s | 37 to 46 ms |
| 20 ms | 0.57 to 0.69 s | 76 to 86 ms |
| 50 ms | 0.77 to 0.83 s | 134 to 147 ms |

A caller with a timestamp from within its call needs none of this: it gives `coordinator.SpanDeletion` that timestamp as both `BoundTS` and `ArrivalTS`.
`Client.DeleteRange` does so. It then reads nothing at that timestamp, so it needs no hold, and may outlast the GC retention.

**Tests.** With the old rule and no pause, `TestDeletionWithACachedEpochNeverKeepsAnEarlierRow`, `TestDeletionBesideSteadyWritesRemovesEveryEarlierRow` and
`TestDeletionFailsIfNoStorePausesSteadyWrites` fail in 5 of 5 runs. The first replaces `TestDeleteRangeWithTheEpochOfAnAbandonedCallDeletesEveryRow` and the expected failure
`TestDeleteRangeWithTheEpochOfAStarvedCallDeletesEveryRow`: it checks every refusal count up to twice the limit. `TestDeleteRangeWithCachedEpochSucceedsOnlyAfterReload` demanded
the wrong answer, four remaining rows after eight refusals. It now demands none.

Each simulated seed pauses a span once. At first that missed a planted pause without an end in 8 of 8 seeds, because the final commits only lock keys. With a final write, 2 of 8 seeds find it.

**Review.** A model-run reading found no path to a success with an earlier row left. `TestDeletionWithACachedEpochNeverKeepsAnEarlierRow` was weaker than its predecessors: it accepted any
error, and never required a later success. It now requires a refusal for each request up to the limit, then the error, and a complete deletion at the first attempt with a current epoch.
