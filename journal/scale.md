# Many machines

The wallet mix on separate virtual machines; [docs/scaling.md](../docs/scaling.md) has the current figures. The machines
share hosts, differ in speed by a factor of 2 or more, and change speed from minute to minute, so each comparison below is
one short run of each side unless it says otherwise, and differences under about 20% are noise. T and R are the transfer
and read latencies, p50/p99 in ms.

## Wrong guess: that the cost is our own packets

The plan was to pace sends and syncs until 60 stores were cheap. On 12 stores at 10,000 transfers/s:

| Sends | Packets sent per second | Cores: store, whole guest | T | R |
| --- | --- | --- | --- | --- |
| Event-driven (two runs) | 16,500, 16,400 | 1.55, 2.69; 1.50, 2.70 | 47/158, 46/161 | 15/43, 15/49 |
| The same with a timer slack of 1 ms | 17,500 | 1.16, 2.37 | 35/103 | 13/37 |
| Slack, every write on a 1 ms tick, delayed ACKs | 12,300 | 1.23, 2.45 | 41/229 | 17/42 |
| The same with a slack of 0.3 ms | 11,400 | 1.21, 2.46 | 41/119 | 16/39 |
| Slack, a 2 ms tick for busy connections only | 11,500 | 1.19, 2.28 | 40/116 | 17/43 |
| Slack, 1 ms tick, `GOMAXPROCS=2` | 11,100 | 1.01, 2.17 | 43/154 | 18/51 |

A third fewer packets saved almost no CPU. The guest spends about 2.5 of 4 cores whether a store serves 700 or 1,300
transfers/s, in 60,000 context switches a second; half of that is outside the store, in the network tunnel and the kernel.
Measured from the host the machines are then at 96 to 99%. With queues to batch from, the same machines do 3,000
transfers/s each. The store's own profile is flat: system calls 24%, Raft 21%, point reads 7%, compaction 9%.

- **Timer slack** is the one clear gain. Go's monitor thread sleeps 20 us at a time after each system call that it takes a
  processor from: 4,400 wake-ups a second and 0.11 cores, against 620 and 0.01. The thread exists before `main` runs, so
  the setting is in the systemd units and not in the program.
- **Delayed ACKs** alone: 22,500 to 20,100 packets/s. Linux answers each read of a one-way Raft stream with a packet.
- **A tick for every write** costs each hop 1 to 2 ms, because Go's timers are that coarse on an idle process. Removed.
- **A minimum gap between writes** (kept) delays only a frame that follows another. With the same gap for log syncs, on 60
  stores: at 48,000/s, T 51/317 R 29/67 became T 47/332 R 23/56; at 80,000/s, 17,924 errors on one client became 3,695,
  and the network's own round trip fell from 6.6 to 4.4 ms. The two gaps were not measured apart. They apply when the
  kernel measured at least 1 ms for the TCP handshake, which CPU load does not inflate, so loopback is unaffected. [Pacing by load](pacing.md) has since limited
  both gaps to busy nodes and connections.

## A hot key never recovered from a failover

Found by the first power loss on two of five stores: afterwards every transfer to the busiest merchant timed out, for the
remaining 200 s and across a restart of every node. No answer was wrong. The simulated cluster did not reproduce it.

First guess: queued batches outlive their client's timeout, the client rolls their ids back, and each such id aborts a
group. That can happen, and a batch now leaves the queue after 1 s, but the outage remained. A goroutine dump showed 6,400
`ResolveBatch` requests waiting for the key's latch. Each held it for one replication, about 100 a second; each client
gave up after 2 s and sent another. The requests that wait for one anchor key now share one latch and one command.
Test: `TestTX5UnknownBatchesOfAHotKeyAreResolvedTogether`.

## Groups over hundreds of ranges

At 40,000 transfers/s on 60 stores the busiest merchant failed completely. A trace of its groups gave these causes in turn.

| Cause | Change | Effect |
| --- | --- | --- |
| Prewrites went out 32 ranges at a time, and each round waited for its slowest store. | Writes go out in one round. | A group of 400 took 100 ms instead of 300 to 700. At 48,000/s, 15,000 errors on a client became 0 to 20. |
| Reservations expired after 190 ms. Among 300 payers and 40 million wallets, one was then written in a third of the groups. | The TTL follows the home's latency, up to 750 ms. | Made together with the previous change. |
| A merchant's group revoked the cashback wallet's reservation, which aborted all of its members. | A home does not revoke a home that outranks it. | None by itself: the cashback wallet still starved at 80,000/s. |
| After a backlog the groups had 1,024 members, and 48 of 50 aborted. | A window of members, which shrinks on an abort. The rest wait without reservations. | 21 of 30 groups committed, and the cashback wallet kept up. |
| Batches that wait at a hot key looked like overload, as did time in round trips. | They are exempt, and the target delay triples on a paced network. | Refused reads, 2,000 to 3,000 a second on each client, stopped after the warm-up. |

A TTL of 1.25 s, longer than any member lives, made things much worse (3,000 to 6,000 of 10,000 transfers/s on a client):
an aborted group kept thousands of merchants reserved.

The cashback wallet pays the busiest merchants in nearly every group, so they alternate, and with these changes 60 stores
still held only 56,000/s. [hot-keys.md](hot-keys.md#a-hot-payer-and-hot-payees-on-a-slow-network) has the reproduction and
the fix, which removed the window again and made the long TTL work.

## 60 stores at the peak

Commit 414b9cc, 6 clients of 8 vCPUs. The merchant mix held 80,004/s for 10 minutes without an error, where it had held 56,000.
The run also differs from the earlier ones by other speed work and by 240 ranges instead of 960, so the gain is not that of the
hot-key fix alone. Leader transfers fell from about 9 a second to 0.5. Inside the guests the stores' machines were 46 to 74%
busy (median 67%) and lost up to 23% to their hosts; of a typical 2.6 busy cores the store used 1.2 and the tunnel 1.1.
The hosts report only the median and the five busiest machines.

One run of 285 s then had every fault, and 11 million of its 108 million calls failed, none of them during the four single faults.

- **Failover misses 2 s for transfers.** Reads were served within 1.4 to 2.5 s, but the slowest transfers took 4 to 7 s, in the
  seconds after the failover. The likely cause is that the backlog of a hot key outlives its 1 s in the queue and is sent again. In
  virtual time, without CPU limits, the slowest transfer after a power loss took 1.2 to 1.9 s in 8 runs.
- **A rolling restart has client errors.** A store took 0.3 to 9 s to hand over its leaders. With four stores at a time the
  clients' queues overflowed. With one store every 4 s there was no error for 45 s and then 411; two of those restarts
  took longer than the 4 s, and the schedule did not wait. That run was stopped without its ledger check.
- **A zone cut off** leaves 40 machines for a load that saturates 60.

## 1,000 stores

With 8 stores on each machine of 2 vCPUs, and `--max-oracle-request-rate 8000`. The oracle enabled 125 relays and received
7,000 requests/s; its machine was 67% busy. The stores' machines were saturated (73% busy, 15% stolen) at 47 transfers/s each.
Eight of the same machines, as a cluster of 64, did 585 and 612/s, or 73 to 77 each. Nine other machines had done 130 each on an
earlier commit, so the ratio of 61 to 64% is uncertain, and would be 36% against those.

The store processes used 0.6 of a machine's 2 cores, half of it in system calls. A machine had 10,000 connections and still opened 50 a second,
because each store coordinates batches with every other. Which cost grew the most was not determined. The next
design to try is to forward requests between stores through a bounded set of peers.

Leaders moved 2,100 times in the first 30 s of load and then stayed. After the loss of 50 stores, 600 repairs took about 20 s, and
balancing added 600 moves at the same time; copies do not yield to transfers, which is when the errors came.

## One hot wallet

Three stores of 4 vCPUs, 5,000 transfers/s into one wallet, three runs of 30 s. A TCP echo during the runs had a p99 of 4.8
to 4.9 ms, so the bounds were 58 and 19 ms. T was 30/70, 31/51 and 31/52, and R 10/22, 10/21 and 10/20. The first run had
one pause of 0.3 s. The reads miss their bound by 1 to 3 ms: an eighth of them read the hot wallet and wait for its lock.

With 4,096 closed-loop clients on the same stores, alternating runs of 12 s gave 21,107 and 22,247/s under uniform skew,
and 18,676 and 18,297/s under merchant skew, which is 85%. The busiest merchant's p99 was 1.3 and 1.4 times the overall
one. The servers used 400 to 413 us for a transfer instead of 318 to 334. The likely cause is that a merchant with a few
payments a second counts as hot, and so commits in small groups of its own instead of at a shared home.

### After readers overlapped their waits, and merchants joined shared homes

Commit `0360403`, on other machines of the same size. The round trip had a median of 2.1 ms and a longer tail than before, so the
latencies do not compare with those above. Runs of 25 s after 5 s of warm-up, without an error:

| Round trip p99, ms | Bounds | T | R | Within the bounds |
| --: | --- | --- | --- | --- |
| 6.4 | 71 / 24 | 38/80 | 12/26 | Neither |
| 11.6 | 113 / 40 | 51/100 | 13/36 | Both |
| 10.3 | 102 / 36 | 50/134 | 12/35 | Reads |

Each run had its worst second near its start, with a transfer p99 of 194 to 230 ms; the cause was not traced. In the last 14 s of
the first run, the p99s of single seconds were 51 to 70 and 17 to 21 ms.

Three alternating pairs of closed loops gave 21,184, 19,658 and 21,171/s under uniform skew, and 21,016, 22,116 and 16,246/s under
merchant skew. The ratio of the medians is 99%. The round trip's p99 was 14 ms in the last run and 9 to 10 ms in the others.
The busiest merchant's p99 was 1.0 to 1.2 times the overall one.

### The worst second was the previous run
Commit `9638d12`, on two more clusters of that size, with a client of 4 vCPUs and runs of 40 s. The second cluster's binary also logged
slow groups, slow syncs and leader changes.

| Runs | Round trip p99, ms | Transfer p99 / its bound | Read p99 / its bound |
| --- | --- | --- | --- |
| First cluster, back to back | 7.1, 6.2, 6.8, 6.8 | 65/77, 57/70, **421**/75, **123**/74 | 22/26, 19/24, 22/25, 23/25 |
| Second cluster, back to back | 5.3, 5.1, 5.6, 5.7 | 52/62, 56/61, 56/65, **72**/65 | 19/21, 19/20, 19/22, 20/22 |
| Second cluster, 12 s apart | 8.5, 11.0, 6.7, 6.9 | 72/88, 85/108, 60/74, 73/75 | 25/31, 33/38, 22/25, 20/26 |

The early peaks of 120 to 220 ms had no slow group on any store and no collection in the client. They came 2, 4, 6 and 8 s after the previous
load generator had exited, whatever the warm-up, and never in a first run or after a pause. That is the period at which a guest kernel returns
freed pages to its host, which is our explanation. We had suspected leader moves, and the log shows that those abort one or two groups and
cost little.

The first cluster's two misses also had one stall of 0.4 to 0.6 s each, of transfers but not of reads. It did not recur in eight runs with the
logging, and its cause is not known.

Three alternating pairs of closed loops gave 22,326, 23,353 and 24,654/s under uniform skew, and 22,717, 25,112 and 22,082/s under merchant
skew: 102, 108 and 90% (89.6), and 97% for the medians. The busiest merchant's p99 was 1.2, 1.3 and 0.9 times the overall one.

## Placement

- **550 replica moves a minute among 720 replicas.** Sizes were reported after each 8 MiB of writes, and compared on a scale
  of 16 MiB. They are now reported in steps of 3%, and compared on a scale of at least 128 MiB: 0 to 80 a minute.
- **1,700 moves after a restart of all nodes,** planned from a directory that lacked the ranges of late stores. Replicas are
  not balanced while it has a gap: 11 moves.
- **One slow machine sets every hot key's latency,** since each group waits for all stores. One had 1.2 cores stolen by
  its host. Stores now report their replication latency, and one that is 1.5 times the median loses leaders: that machine
  went from 16 leaders to 0 within a minute. A first setting (1.4, rising twice as fast) penalized a third of the stores and
  overloaded the rest. The cost is churn: about 9 transfers a second among 960 ranges on these machines. The oracle
  has no such rule. Once its leader's host stole 2 of 4 cores, and it stayed the leader with a round trip of 19 ms.
- The planner now sees that penalty in steps of 0.3, so a store that is slow for less than 6 s loses no leader.
- **A split into many ranges** left all of them with one leader, which then sent every snapshot. It now runs in stages that
  divide each range by 16. With 100 simulated stores and 400 ranges that took 1,042 snapshots instead of 1,446, 43 leader
  transfers instead of 402, and 4.0 s instead of 5.2 s. With 216 stores on 18 vCPUs, which their heartbeats alone saturate, it
  was slower (114 s against 81 s), and half of the moves failed and were repeated.
- Load is averaged over 5 s instead of 1 s. An hour of steady load on 3 stores had caused 512 leader transfers; the effect of
  the change was not measured by itself.

## The fault-free hour

Three stores of one core each ran at 3,300 transfers/s, 80% of a 20 s closed loop on fresh data. That was the wrong
capacity: with compaction it is lower, and the cluster was overloaded from the third minute (2,926/s, 1.3 million timeouts,
no violation). It had 588 candidacies, 571 planned transfers and 17 new ranges, so the counts leave no room for a spurious
election; but stores reported a silent peer about 90 times.

The second attempt had three stores of 2 vCPUs. A closed loop of 5 minutes did 6,878/s in its first 30 s and 5,949/s in its last
minute, so the hour ran at 4,760/s. From minute 20 on, the host took about 40% of one store's CPU time, and the cluster was
overloaded again (4,044/s over the hour, 2.6 million errors).

| Minutes | Candidacies | Planned transfers | New ranges | Unplanned |
| --- | --: | --: | --: | --: |
| 0 to 24 | 3 | 2 | 1 | 0 |
| 24 to 26 | 7 | 4, of which 1 failed | 0 | 3 or 4 |
| 26 to 48 | 31 | 20 | 11 | 0 |
| 48 to 60 | 88 | 79, of which 17 failed | 0 | 9 to 26 |

In the last period that machine and its peers lost each other for over 0.8 s several times, in both directions and on every
connection, while its process kept running. Its network stalled, and an election is the intended answer. The extra
candidacies of minutes 24 to 26 came with a failed transfer and no silent peer, and their cause was not found. The final ledger check
did not finish: resolving a batch id that never committed reads every later commit record of its anchor, and the check
was stopped after 11 minutes of that.

The third attempt, on new machines of the same size, had **no unplanned election**: 22 candidacies, for 10 planned transfers and
12 new ranges, and no meta election. It ran at 3,691/s with no error and no violation (T 87/765, R 22/166). Its capacity was not
measured in steady state: the rate is 80% of a 25 s closed loop (5,335/s) times 0.865, the ratio of the last minute to the first
30 s in the second attempt.

Two further attempts ran at `2fee3a8`, each with all nodes on 3 vCPUs of one machine. Their rates, 4,909 and 6,983/s, were 80% of
minutes 4 and 5 of a closed loop. `election_timeouts_total` stayed constant for the 23 and 26 minutes that were read, **so neither is
an hour**: the second was stopped for a newer build, and the rest of the first and the whole of that repeat were lost with their
machines. Both were overloaded at times, the second with 2.9 million errors; see
[single-machine.md](single-machine.md#garbage-collection-comes-in-bursts). A capacity must be measured after the GC retention has passed.

## The figures of 1,000 stores

Recorded in `ab76a59b`. Latencies are p50 / p99 in ms. This run predates the [fast path](../docs/internals/batches.md), and **its stores shared machines**: 8 store processes on each machine of 2 vCPUs, with 20,000 wallets and 4 closed-loop clients
for each store, under merchant skew. The figures compare with each other, not with those above.

| Stores | Machines | Transfers/s | For each store | Transfer | Read | Errors |
| --: | --: | --: | --: | --- | --- | --: |
| 64 | 8 | 612 | 9.6 | 189 / 671 | 42 / 207 | 0 |
| 1,000 | 125 | 5,860 | 5.9 | 260 / 1,374 | 77 / 268 | 18, in the warm-up |

- A store of the large cluster does 61% of the work of one in the small cluster. The target of 80% is missed.
- The cluster split into 4,000 ranges, balanced them to 11 to 13 replicas on each store, and loaded its wallets in 43 s.
- It lost 50 stores of one zone under load, without an error during the failover; the longest read of the next 10 s took 2.2 s.
  All replicas were rebuilt 75 s later. During and after the rebuild, throughput fell by a quarter, for a few seconds by half, and 957 calls failed.
