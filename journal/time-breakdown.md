# Where the time goes on 60 stores

The main job at full size: 80,000 transfers/s with their reads and the report, for 900 s, on 40 million wallets with 56 ledger entries each. The
[scaling page](../docs/scaling.md#60-stores) describes the cluster and gives the results. The disks allowed 13 GB for a store, not 100. Commit `4a1512ad`, one run.

Machine times are from `/proc`, and stages from the [metrics](../docs/monitoring.md#metrics) of clients and stores, over the whole run.

| | Limit | Half, or typical | 90% | Last, or slowest 1% | How the limit was counted, or why the last were last |
| --- | --: | --: | --: | --: | --- |
| **Phases, in s** | | | | | |
| Split into 8,000 ranges | | | | 20 | One client |
| Load 2.3 billion rows | | | | 332 | 16 clients, which end together. A store ingested 36 MB/s. |
| 72 million transfers | 75 | 900 | 900 | 900 | Paced. The limit is 250 µs of CPU for a transfer on 240 vCPUs, [counted below](#the-limit). |
| Check the ledgers, 48 clients | | 471 | 578 | 754 | More work: the last one also finishes the report, and scans the busiest merchant's ledger. The two last hosts had 17 and 26% of steal. |
| **A transfer, in ms** | 15 | 57 | | 184 | 5 round trips of 2.6 ms and 2 syncs of 1.1 ms |
| Start timestamp | 2.6 | 10.0 | | 58 | Waiting: 108 processes share the network path of one oracle. |
| Replicate the prewrite, and then the commit, each | 3.7 | 10.9 | | 45 | Waiting: for the next batch of proposals, and for two packets |
| Commit timestamp | 2.6 | 9.9 | | 33 | As the start timestamp |
| Two requests of the client, by subtraction | 5.2 | 15 | | | Waiting: for the next write to that store |
| **A read, in ms** | 5.2 | 22.5 | | 110 | 2 round trips |
| Timestamp | 2.6 | 10.0 | | 58 | |
| Request and attestation | 2.6 | 12.9 | | 61 | The store itself takes 0.1 ms, and 5 at the p99. |
| The read p99 of each client | | 55 | 160 | 305 | Slower machines: the six clients above the bound had 17 to 26% of steal, and the best had none. |
| **A store's machine, in % of its time** | | | | | Each column is a percentile of that row. |
| Computing | | 24 | 25 | 26 | Compactions are 15% of the process's CPU time, Raft's loops 13%, reads 9% and writes 9%. |
| System calls, mostly for sockets | | 12 | 12 | 13 | |
| Sending: the tunnel and interrupts | | 18 | 18 | 19 | 8,200 packets/s |
| Waiting for the disk | | 2 | 2 | 3 | The disk was busy for 20% of the time. |
| Waiting for the host | | 4 | 19 | 26 | Other tenants. Those stores gave up most of their leaders. |
| Idle | | 31 | 32 | 33 | Little of it is spare: the hosts saw 81 to 83% of the median machine's quota in use, and 95% of the busiest. |

The shares add up to about 90%. The rest is other kernel work.

## The limit

A transfer with its 3.75 reads inserts 12 versions at 6 µs each, and needs about 30 µs of lookups and scans, and 45 µs for Raft, the log, encoding and sockets if all of them
work in large batches. The report, absence checks, version GC and the coordination of batches add about 100 µs. These are estimates from benchmarks of the parts.
240 vCPUs could then commit 960,000 transfers/s if packets cost nothing.

On little data, the cluster saturates at about a quarter of that, and its latencies are about four times their limits. So it is not within twice the limit.

## What stands in the way

Requests mostly wait, and the machines mostly send. The two trade against each other: a packet costs so much here that [waiting to fill it](packet-budget.md) lowers
the latency, and no shorter interval gained more than 6 ms. [No interval](oracle-pacing.md) brought a timestamp below 10 ms, because one machine
answers every process, and the rules forbid fetching a timestamp in advance. The read tail is that of the clients' hosts.

On one machine the limit is different: [aged-latency.md](aged-latency.md#the-tail) has its shares.
