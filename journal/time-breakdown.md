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
| **A transfer, in ms** | 15 | 57 | | 184 | 5 round trips of 2.6 ms and 2 syncs of 1.1 ms. Its start timestamp is prefetched. |
| Replicate the prewrite, and then the commit, each | 3.7 | 10.9 | | 45 | Waiting: for the next batch of proposals, and for two packets |
| Commit timestamp | 2.6 | 9.9 | | 33 | Waiting: 108 processes share the network path of one oracle. |
| Two requests of the client, by subtraction | 5.2 | 25 | | | [Measured below](#every-wait) |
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

## Every wait

A [timed build](network-waits.md#method) measured each wait at 80,000 transfers/s. The cells are means in ms, which add up; the totals also give the median. The first two columns are of one cluster without history,
15 minutes apart. The second is one period of 4 s, whose means include [a slow store](bugs/slow-store-excused-by-another.md). The third is another cluster, with history.

| | Limit | Before | With the new pacing | The same on contended hosts |
| --- | --: | --: | --: | --: |
| A store's median steal, % | | 5 to 12 | 3 | 15 |
| **A transfer** | 15 | 52.2; 44.8 | 54.7; 39.7 | 93.4; 76.0 |
| Two requests wait for their write | 0 | 4.2 | 2.0 | 9.7 |
| They and their replies cross the network, the kernels and the tunnels | 5.2 | 8.6 | 11.1 | 18.2 |
| Two commands wait for a proposal | 0 | 3.9 | 1.7 | 2.6 |
| Two replications, each with a sync of 1.4 to 2.7 ms | 7.4 | 17.2 | 20.6 | 28.9 |
| The commit timestamp, of which the oracle's round trip is about 6 | 2.6 | 9.2 | 11.1 | 12.6 |
| Latches, rounds and evaluation, by subtraction | 0 | 2.9 | 5.1 | 7.8 |
| Two replies wait for their write | 0 | 5.4 | 2.6 | 9.2 |
| The client's queue, and further attempts, by subtraction | 0 | 0.8 | 0.6 | 4.4 |
| **A read** | 5.2 | 22.4; 20.3 | 18.1; 14.1 | 34.3; 24.2 |
| The timestamp | 2.6 | 9.1 | 8.6 | 13.4 |
| The request waits for its write | 0 | 5.6 | 1.1 | 4.8 |
| The network, the store and the reply | 2.6 | 4.7 | 6.6 | 10.5 |
| A later attestation, or the client's queue, by subtraction | 0 | 3.0 | 1.8 | 5.6 |

In the 10 minutes on those contended hosts, the median store's machine spent 27% of its time in user code, 28% in the kernel, 5% in interrupts, 2% waiting for the disk and 14% waiting for its host, and was idle for 24%.
At the 90th percentile the host took 28%, and 51% at most. The clients' read p99s ranged from 72 to 232 ms.

## The limit

A transfer with its 3.75 reads inserts 12 versions at 6 µs each, and needs about 30 µs of lookups and scans, and 45 µs for Raft, the log, encoding and sockets if all of them
work in large batches. The report, absence checks, version GC and the coordination of batches add about 100 µs. These are estimates from benchmarks of the parts.
240 vCPUs could then commit 960,000 transfers/s if packets cost nothing.

On little data, the cluster saturates at about a quarter of that, and its latencies are about four times their limits. So it is not within twice the limit.

## What stands in the way

Without any pacing, the medians were still 33 to 41 ms and 14 to 15, against twice the limits of 30 and 10. **A round trip between two busy processes takes 4.4 ms, not 2.6**, because each packet crosses two tunnels in
user space that share the machines' CPUs. A transfer has five. [No interval](oracle-pacing.md) brought a timestamp below 6 ms, because one machine answers every process, and the rules forbid fetching one in advance.

Where the hosts take 15% of the CPU time, the budget no longer matters: 12,000, 20,000 and 40,000 writes for each idle CPU, and a fixed interval of 8 ms, all gave medians of 71 to 84 ms. What a packet saves in
waiting, it then adds in queues. Only fewer peers for each process, or cheaper packets, would change that.

On one machine the limit is different: [aged-latency.md](aged-latency.md#the-tail) has its shares.
