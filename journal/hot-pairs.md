# Hot keys on 60 stores: pairs, pipelined rounds, and no fallback after a delay

## Problem

On 60 separate stores at 80,000 transfers/s, the busiest merchant's p99 was 1,900 ms, where the p99 under uniform skew was 228 ms. A timestamp took 22 ms there, and
a replication 28 ms. A [round](queued-commits.md) has no limit that this rate reaches, so the key was not at its capacity. It was blocked.

## The model

`TestMixOnUnevenHosts` runs, in virtual time, every transfer of the cashback wallet and of the 100 busiest merchants at their real rates, and a weighted sample of
the others. Every host stalls for 2 to 20 ms twice a second, and three stores for 20 to 80 ms. It attributes each class's latency to its requests.

```sh
go test ./test/hotkeys -v -run UnevenHosts -model-store-count 20 -warmup 1500ms -duration 4s
```

It showed three causes.

1. **Batches with two hot keys.** 16% of the cashback payments go to a hot merchant, and 16 a second to the busiest one. They went to the payer's home, which reserved
   the merchant, waited for the running group, and then for the slowest store of its own. Both wallets had no rounds for 45 ms of each such payment.
2. **A round held its key** for a request to the oracle and a replication.
3. **Fallbacks caused fallbacks.** A leader transfer or a stall sent every batch in flight to the home. Its groups stopped the rounds, whose batches timed out and fell
   back too. The client counted all of that as waste, and then sent its other keys' batches to homes as well.

With a round trip of 4 ms, p50 / p99 in ms. Each row adds one change, and each figure is one run.

| Build | All transfers | Busiest merchant | Cashback wallet | No hot wallet |
| --- | --- | --- | --- | --- |
| Before | 23/71 | 48/148 | 38/74 | 23/39 |
| Pairs | 24/60, 24/56 | 34/114, 32/80 | 28/52, 29/53 | 23/52, 23/48 |
| Stale routes repeat the fast path, and pipelined rounds | 23/56, 24/55 | 29/72, 29/67 | 26/51, 26/52 | 23/46, 23/46 |

## Pairs

Two hot keys in different ranges cannot both commit in one phase. One is locked while the other commits, for about 5 round trips. The cashback wallet has 130 such
payments a second and the busiest merchant 16, so the merchant takes the lock. [docs/batches.md](../docs/internals/batches.md#pairs) has the steps.

| Question | Choice | Rejected |
| --- | --- | --- |
| The coordinator | The partner's leader. It reserves the key without a request, and then takes a start timestamp above the key's commits, so the prewrite is an ordinary one. | The client. Its prewrite would have to skip the check for newer commits, and a duplicate could then lock the key again after its resolution. Without groups, one pair would also carry only about 30 payments a second. |
| The group | The batches of one pair of keys, merged into one | All of the payer's batches. Each merchant would wait for the slowest of the others. |
| The primary | An anchor beside the queued key, which the client can name before it sends | The queued key, whose commit intervals overlap |
| A failed operation | All batches of the group go to their home. | Reporting it, which needs the validation that a home has |
| A failed leader of the queued key | A quorum confirms it before the partner is reserved. | A probe beside the prewrite, which lengthens the lock by a round trip |

The first version recorded every partner toward the queued key's rank, also a cold payer whose range had rejected a batch. The busiest merchant then outranked the limit
for a partner. A store's route cache is nearly unused, and so usually stale: the first pair of each store failed until it repeated the attempt.

A pause between two groups of a pair, as long as the last one, was meant to leave the merchant free for longer. With a round trip of 7 ms, the overall p99 was 95 and 98 ms
against 92 without it, and the merchant's 123 and 178 against 115. It was not kept.

What remains is that lock: the busiest merchant's commit request takes 22 ms against 12.5. Two of its replications could overlap with other work, if the partner's prewrite
followed a proposed round, and the next round followed the proposed resolution. The second needs a memory lock that does not hide a replicated one. Neither was built.

## Pipelined rounds

The next round of a hot key starts when the previous command is proposed. It shares the latch and takes the proposed value. Both have one view, so they have one term and one
range version, and the later one is applied only if the earlier one is. Only one request to the oracle is in flight for a key, which keeps the timestamps in order.

The key then has several memory locks, and requests see the oldest. A reader used to ignore the successor of a lock for which it had waited, and that successor may now be
older than the read. Memory locks are numbered instead, and a read ignores those from after its arrival. The successor was first a field of every lock, which lowered the size of the largest transaction.

## No fallback after a delay

With pairs and pipelined rounds, 60 stores held 40,000/s with a p99 of 264 ms, and 244 for the busiest merchant. At 80,000/s that merchant went to its home after a stall and stayed
there, with a p99 of 2 to 12 s. The model repeats that with `-model-latency 8ms -busy-host-count 5 -model-merchant-count 30 -duration 5s -hot-leader-stall 600ms`:

| Build | Busiest merchant's batches at its home | Its p50 / p99, ms | All transfers at homes | Their p99, ms |
| --- | --- | --- | --- | --- |
| Before | 100% | 293/797 | 12% | 564 |
| After | 0.8% | 171/668 | 0.7% | 304 |
| After, with a stall of 3 s | 0.4% | 178/1,223 | 3.3% | 965 |

- A hot key's batch waits for an unresponsive leader, and repeats the fast path or its pair after any failure that is not a conflict or a failed operation.
- A round waits 500 ms for its key instead of one lock TTL, and no older writer revokes it meanwhile.
- Only conflicts of first attempts count as waste, and the share stays near its limit, so six probes restore the fast path instead of 45.
- A client prefers a home only if it knows at most 64 ranges.

On 60 contended stores at 80,000/s, the next build had 72/250 ms, and 443 ms for the busiest merchant, in one run: 1.8 times the overall p99, against a target of 1.5. The partner's lock
is the likely remainder. The batches that waited in a hot key's queue also counted as pending load of their store, which those at a home never did. They no longer do.

## One wallet at 30,000/s

The range of that wallet had split by load between its balance and its ledger. Its batches then had no primary beside the queued key, so they all went to its home whatever the client preferred.
The load of a queued request now counts at its queued key. These runs precede that change, so they measure the home. An idle 32-core machine, three runs of 5 s, p99 of transfers / reads in ms:

| Client processes | With pairs | And pipelined rounds |
| --- | --- | --- |
| 1 | 1,169/1,098 (the host withheld CPU time), 14.1/5.0, 17.6/5.1 | 15.6/4.6, 14.8/5.7, 12.7/3.6 |
| 8 | 2,794/190 (the same), 31.4/4.9, 32.0/4.6 | 28.3/4.7, 16.2/4.5, 22.0/3.9 |

## CPU time

In the profiles of the 60 stores, the handlers of the fast path are 10% of the CPU time, and half of that reads Pebble. The rest is cache misses, of which no function has 1%. A frame as the
unit of work could save the workers' hand-offs, an estimated 3%, so it was again not built. A [longer deferral of secondary commits](deferred-resolutions.md#a-busy-node) removed a fifth of the Raft entries instead.

## Planted bugs

| Bug | Caught by |
| --- | --- |
| A read ignores the successor of a memory lock | `client/pipelined_rounds_test.go`, the simulation |
| A release drops the later memory locks | The same |
| A read ignores the newest memory lock from before its arrival | `client/pipelined_rounds_test.go` |
| A round takes a wrong value | The simulation |
| The anchor lists no batch ids | `client/pair_test.go`, and 5 of 6 seeds that send pairs |
| An unknown outcome is reported as a conflict; no confirmation of the queued key's leader; no repetition after a stale route | `client/pair_test.go` |

The simulation first missed the absent ids in 48 seeds: no caller left before its response, and the share of waste had turned most pairs off. A failure that is reported from a proposed value
passes the tests, because the round also waits for its predecessor before it confirms the leadership.
