# Overlapping batches exhaust a store's wait limit (open)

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
- **For another attempt:** retries must stay at that home, where they are the oldest. A group must wait briefly for members that are not ready. Bulk
  requests need priority updates there, or the home and large transactions wait for each other for 8 to 10 s.
- **Not tried:** one request that waits for several keys and can yield each of them. An overlap home only for batches of over 64 keys. A
  home that coordinates a group without being its primary.
- **Cost:** none, since nothing remains of the attempt.
- **Tests:** `TestWaitLimitAdmitsOverlappingBatches` and `TestManyOverlappingLargeBatchesMeetTheirDeadlines`, expected failures. They do not show the pauses.
