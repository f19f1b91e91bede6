# Sequenced transfers in rounds and pairs

## Problem

The transfer of [the manual](../docs/payments.md) gives a hot wallet two hot keys, a balance and a counter. A [round](queued-commits.md) had one key and no sequenced insert, so every such transfer went to a home.
These are its waits, with a round trip R, a replication W and a timestamp T. The figures are for 3, 10 and 10 ms, as on 60 machines.

| Path | Steps | Time | The hot key is occupied for |
| --- | --- | --- | --- |
| Round | The payer's prewrite (R + W), the running round's timestamp (up to T), the commit (R + T + W) | 36 to 46 ms | T |
| Home | The request (R), the running group (up to G), its own group (G). G is the slowest payer's prewrite (R + W) and the commit (T + W). The payer's reservation (R) overlaps the wait. | 39 to 69 ms, and another G behind a group of a hot payer | G, 33 ms |
| Pair | The request (R), a confirmation (2 R), the partner's last round (up to T + W), its prewrite (W), a round of the queued key (R + T + W, and up to T) | 42 to 72 ms | The partner: from its prewrite to the end of its resolution (W), 43 to 53 ms |

No change within a home removes a step of G: a group's payers cannot be locked before the previous group has committed, because their values may depend on it.

## Design

| Question | Choice | Rejected |
| --- | --- | --- |
| The second key | One *companion* for each round, which the request names. It has the memory lock of the first batch that uses it, and its latch and value pass to a pipelined round. | Any number of queued keys. A round would have to reserve them all. |
| The rows | Each request latches and reads its own, as without a round. A rejected one releases them at once, because the next derives the same key. | |
| The primary, if the range has only the two keys and the row | An anchor with a random suffix, which costs one lock record. Only a hot key gets one. | The row, which is unknown when the payer is locked. A fixed set of anchors, whose transactions would conflict. |
| The client's ranks | A counter in the range of a hot addition counts as a part of it. The choice of a home still uses all ranks, because the stores redirect by them. | |
| A busy companion | The round waits its turn for the key that it found busy, and then preempts the holder of the other. | Ignoring its reservation, which was built first. A home's claim on the counter was then stale after each round: its batches took 1.2 s instead of 0.25 s. |
| Small clusters | Up to 64 ranges, nothing changes. | Rounds everywhere. Where a third of the transfers are between two hot wallets of equal rank, and so use a home, the slowest took 240 to 380 ms instead of 210 to 300, at the same rate. |

## Measurements

In virtual time, with 12 stores, a round trip of 4 ms and the 30 busiest merchants at their rates for 80,000 transfers/s. Each figure is p50 / p99 in ms, from one run. It was not measured on separate machines.

```sh
go test ./test/hotkeys -v -run UnevenHosts -model-store-count 12 -model-merchant-count 30 -busy-host-count 0 -warmup 2500ms -duration 2s -sequenced
```

| Transfers | All | Busiest merchant | Cashback wallet | Two hot wallets | At homes |
| --- | --- | --- | --- | --- | --- |
| Plain | 22/41 | 27/60 | 25/40 | 41/61 | 0.1% |
| Sequenced, before | 22/62 | 45/98 | 38/57 | 68/100 | 10.5% |
| Sequenced, in rounds and pairs | 22/42 | 28/67 | 25/61 | 41/109 | 0.2% |

The last row is of the first variant for a busy companion.

## Planted bugs

Each fails a test of `client/sequenced_rounds_test.go`: a companion that only the round's first batch locks; a batch without the companion that uses its key in the same round; a pipelined round that does not take the
proposed counter; merged batches whose result indexes keep their values.

## What remains

- A wallet whose entries have split commits at its home, because the fast path requires the counter and its whole prefix in one range. A merchant with 2,000 transfers/s reaches the default range size in about 20 minutes.
- The partner of a pair stays locked for three replications and a timestamp. [Two of them could overlap with rounds](hot-pairs.md#pairs), which needs a memory lock beside a replicated one.
- Batches that mostly have two hot wallets out of many still [share one home](overlap-agreement.md#what-remains).
