# Overlapping batches exhaust a store's wait limit

- **Found by:** a model-run test of [the fix for overlapping batches](overlapping-batches-livelock.md), on real processes.
- **Symptom:** with 3,000 callers of 8 contended keys each, calls get `ErrOverloaded`, although a store admits 16,384 batches, or miss a
  deadline of 10 s. Commits pause for up to 3.5 s. 128 callers with 120 of 240 keys miss their deadlines too. A refused batch has no effect.
- **Cause:** batches of different homes commit one after another on a common key, a few hundred a second, and each has a request that waits
  for every busy key. A store admits 4,096 waits, so that the holders' prewrites still find a handler. The pauses probably arise because it refuses
  the oldest batch as often as any other, while the younger ones wait for it. Every wait also ends after 500 ms and is repeated.
- **Failed attempt:** admitting the first waiters of each key beyond the limit gained nothing.
- **Failed attempt:** a limit of 32,768 waits. With 3,000 callers of 8 of 1,000 keys, on 5 real stores of a busy machine, two runs of 15 s had no
  `ErrOverloaded` and 2,773 and 3,732 commits, instead of 1,022 and 1,330. But 3,806 and 3,084 calls still failed, and every change of a
  key's queue takes time in proportion to its length. Counting a batch once would likewise admit more waits, each of which takes a handler.
- **Reverted attempt:** a store redirected a batch with three contended keys to an *overlap home*, a shared home at which such batches have one
  reservation for each key and commit in groups. On 3 real stores, with the hot keys in 6 ranges, one run of 15 s each:

  | Keys of a batch | Callers | Commits, without | Failed calls | Commits, with | Failed calls |
  | --- | --: | --: | --: | --: | --: |
  | 8 of 1,000 | 3,000 | 1,762 | 4,624 | 186,631 | 0 |
  | 8 of 60 | 3,000 | 2,156 | 4,306 | 551,576 | 0 |
  | 120 of 240 | 128 | 116 | 152 | 75,137 | 0 |
  | A payer and 16 of 1,000 | 1,500 | 121 | 2,903 | 102,748 | 0 |

  The machine was busier in the runs without. Each choice of that home caused a worse bug:
  - One home for each client [spread an outage](overlap-home-spreads-an-outage.md) to healthy ranges.
  - A home in one of the batch's own ranges [failed at moderate load](overlap-homes-in-many-ranges.md) if the hot keys span many ranges.
- **Fix:** overlap homes again, with another choice of the home and of the moment (`internal/batch/overlap.go`).
  - A client keeps the connected sets of its overlapping keys in a disjoint-set forest. Each set has one home, in the range of its lowest key. Two sets
    without a common key therefore share no range, and one set has one home however many ranges it spans.
  - Only attempts that take over 100 ms, or meet a full queue, form a set, from three keys that batches of *other* homes use. Payments with two common
    fee wallets already share a home, and are not affected.
  - A set lasts while its groups have about four batches. Otherwise it ends after 3 s, and for 30 s only failed attempts form another.
  - The store's part is that of the reverted attempt: a group waits briefly for members that are not ready, and bulk requests get priority updates after a loss.
- **Result:** 3 real stores, 6 ranges, 6 s, deadlines of 10 s, one run each on a busy machine. Every sum was right.

  | Keys of a batch | Callers, clients | The release: commits/s | Failed calls | After: commits/s | Failed calls |
  | --- | --- | --: | --: | --: | --: |
  | 8 of 1,000 | 3,000, 1 | 185 | 1,409 | 14,931 | 0 |
  | 8 of 60 | 3,000, 4 | 200 | 1,186 | 31,113 | 0 |
  | 120 of 240 | 128, 2 | 8 | 58 | 8,121 | 0 |
  | 8 of 200 in 48 ranges, beside 16 callers of payments | 256, 4 | 254, and 19 payments | 0 | 13,173, and 543 payments | 0 |
  | 8 of 1,000 | 3,000, 100 | | | 6,556 | 0 |

- **Failed attempts on the way:**
  - A large batch that had been redirected became a transaction at its first timeout, before its client had a set: 30/s in the third row. It now tries the overlap home first.
  - With 100 clients, each saw too few of the keys twice: 359/s, and calls of 9.7 s. A store's report of the overlap alone gave 269/s and 1,021 failures,
    because new batches still had under three known keys. One known key now suffices for a batch with three increments.
- **Cost:** 32 callers of batches beside 32 of transactions form no groups. For the 3 s of a set they commit about half as often. A group that is in flight
  when its home's range loses its majority keeps the keys of all its batches locked. Hundreds of clients with a few callers each, on keys in
  many ranges, do not agree on one home: 300 clients with 1,500 callers committed 432/s, without a failure.
- **Tests:** `TestWaitLimitAdmitsOverlappingBatches` and `TestManyOverlappingLargeBatchesMeetTheirDeadlines`, which were expected failures, and the others of
  `client/batch_overlap_test.go`. One client of each simulation seed takes every attempt for a slow one.
