# Sequence numbers and running balances in batches

## Problem

A batch could not write a sequence number or the resulting balance. Entries sorted by the caller's id, so a hot merchant's statement disagreed with its balance at 20
of 20 cut-off times. `RunTransaction` could write both, at a fiftieth of the rate. The difficulty is that the key of a sequenced row is unknown until its counter is
evaluated, while every key must be locked before the commit timestamp exists.

## Design

The counter is an ordinary key of the plan. `Plan.Evaluate` derives each row's key, and asks its caller for the row's value. The three evaluators answer differently.

| Evaluator | How it learns that the row is absent | Rejected |
| --- | --- | --- |
| Fast path | It takes the row's latch without waiting, and reads the row. It rejects a busy row, or one outside its range. | Evaluating twice, to latch all keys at once: twice the reads for every transfer. |
| Group | It assumes so, and the prewrite verifies it. The row is a cell of the group, so batches that name it see it. | Reserving rows: a batch's number is unknown until the batches before it are evaluated. Reading them after the evaluation: a round trip in every group. |
| Client | It assumes so, reads all rows together, and evaluates again if one exists. | A read for each row, with up to 500,000 of them. |

- A failed condition behind a sequenced insert is the first failure only if that row was absent, so the row is validated with the other reads of a failure.
- An appended result can contain appended results, so 40 small operations could double a value 40 times. The evaluation checks the limits of a value, a request, a group and a
  front end's budget before it allocates.
- An older store would ignore `result_indexes` and write a short value, so the client tests the gate for `AppendResult` too. An older gateway would do the same, so the gateway has new
  actions, which it rejects, instead of a new field on the existing ones.

## Rows that exist or stay locked

A failed insert leaves the counter unchanged, so every later batch derives the same row, and aborts a group with unrelated batches.

| Option | Result |
| --- | --- |
| Remember the key of the failure, and send its batches to their clients as transactions | Built first. Right for an existing row. A lock that cannot be resolved ends in a timeout, which names no key, and stopped the hot key for over 5 s. |
| After an abort, each member reserves its rows | 6 of 10 runs still stopped: the members expire during the abort, and their retries remember nothing. |
| Remember every row of a failed group | Not built. Each suspect row delays the rows behind it, so a hot counter would commit one batch in each group. |
| Remember the first row of each prefix. A batch that derives it retries, and reserves its rows | Chosen. After the first aborts, the hot key's slowest batch takes 9 ms. |

In about 1 of 60 runs the blocked batches then make the counter their home, and hold the other hot key for a reservation's TTL at a time: up to 62 ms, without an abort.
`TestBlockedRowsDoNotStopAHotKey` first had a limit of 50 ms, and so failed once in 100 runs. Its limit is now below the 200 ms of one aborted group.

## Measurements

`perkv bench wallet` with 500,000 wallets and 2,048 callers, in runs of 4 or 5 s. Servers and load share 8 cores of a busy machine, where identical runs differ by up to a quarter.
A sequenced transfer writes 7 keys instead of 4, and its statement is a reverse scan.

| Build | Into one wallet: plain, sequenced | Merchant skew: plain, sequenced |
| --- | --- | --- |
| First | 33,258, 26,808 (81%) | 32,282, 19,495 (60%) |
| Prewrite skips the memtables for an absent key; the counters are loaded | 41,006, 31,394 (77%) | 32,032, 26,676 (83%) |
| The same, later | 35,973, 29,085 (81%); 38,905, 28,839 (74%) | |
| Fewer allocations, and the key filter of each range | 31,151, 30,824; 37,290, 32,274; 31,346, 30,914 (87 to 99%) | 31,312, 21,525; 26,001, 19,360; 24,004, 21,656 (69 to 90%) |
| With [queued commits](queued-commits.md), which sequenced batches do not use | 31,672, 26,030; 31,369, 26,682; 32,587, 27,562 (82 to 85%) | 26,915, 21,852; 26,569, 21,835; 28,045, 21,845 (78 to 82%) |

The first build spent 14% of the stores' time on the seeks of its absence checks, under merchant skew. In the fourth row the CPU time of servers and client gives the ratios 87 to 95% and
67 to 86%. The rest of the cost is spread over the locks, the log and the memtables of the additional keys. Plain transfers under merchant skew ran at 8,623 (a stall), 25,155 and 23,480 a second before the
feature, and at 25,270, 25,972 and 23,717 with it.

A hot wallet now has two hot keys. On the slow network of `test/hotkeys -sequenced`, all transfers commit, but the median rises from 469 ms to between 563 and 636 ms, and the p99 from 1.1 s to
about 2 s. The cause is not established; a guess is that a balance and its counter compete as homes.

## Planted bugs

Each of these fails a test of `client/sequence_test.go`: rows written by a failed batch; no absence check in the prewrite, in the validation of a failure, or on the fast path; no table of conflicting rows;
result indexes that are not renumbered for their range; a second row that the fast path drops; no check of the row's range, in the store or in the client; a row that its own batch does not see; no gate; a row
without a memory lock. In 20 seeds the simulation caught the rows of a failed batch 5 times and the dropped row 7 times. It missed the renumbering, which there only causes a fallback, and the memory lock. It caught a
`DeleteRange` that ignores its timestamp in 4 of 10 seeds.
