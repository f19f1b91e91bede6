# Side workloads after the new request path

## Problem

No workload may fall below 90% of the previous release. After the [fast path](fast-path.md) and [eager followers](eager-followers.md), runs on a
busy machine gave 84 to 95% for ten wallets that pay each other, 80 to 93% for 1,000 contended wallets, and 77 to 86% for batches of 1,000 keys.

## Method

Whole runs in alternation could not resolve 10%: on a 32-core machine whose host withheld CPU time, the release itself ran ten wallets at 1,858,
2,874 and 5,748 transfers/s. Two methods could.

- **Paired slices.** Both clusters stay up, and their clients take turns of 0.4 s. The figure is the median of the ratios of adjacent turns.
- **Virtual time**, with round trips of about 1 ms and syncs of 0.5 to 1.5 ms. It shows the cost of the protocol without that of the CPU.

## Cause

Transfers/s in virtual time, with one feature disabled at a time:

| Build | 1,000 wallets, 128 callers | 100 wallets, 64 callers | 10,000 wallets, 128 callers |
| --- | --- | --- | --- |
| The release | 8,447, 8,689, 8,210 | 2,488, 2,592 | 9,028, 9,248 |
| Before | 7,852, 7,961, 7,901 | 2,328, 2,316 | 8,506, 8,430 |
| No fast path | 7,833, 8,093, 7,802 | 2,317, 2,329 | 8,553, 8,502 |
| No deferred resolutions | 8,009, 7,866, 8,045 | 2,271, 2,242 | 8,232, 8,486 |
| No lazy followers | 8,810, 9,181, 8,510 | 2,553, 2,429 | 9,217, 9,454 |
| After | 8,808, 8,677, 8,847 | 2,552 | 9,085 |

With a lazy follower, a commit waits for the slower of two syncs instead of the second of three. The throughput of contended keys follows that
latency, and they have more than the two entries in flight up to which all followers were eager.

## Options

A leader needs a signal that tells contended keys from saturated CPUs, where the saved messages matter. These are medians on real processes.

| Signal | Contended keys | Saturated, 200 ranges | Result |
| --- | --- | --- | --- |
| The wait of a loop's input for its turn | 8 to 22 us | 50 to 140 us | Built first, against a quarter of a sync. The wait for a CPU occurs before the socket is read, and syncs slow down as well, so saturated stores sent up to a third more messages. |
| Acknowledgement latency over sync latency | 3 to 11 | 3 to 10 | No difference. |
| The overshoot of a timer | 0.2 to 1 ms | 1 to 3 ms | An idle process rounds timers up to 1 ms. |
| Entries in flight on a loop | 1 to 6 | 15 to 63 | Chosen, with a limit of 12. It counts for the node, so that it does not depend on the number of loops. |

Two thirds of the simulation's seeds ignore that limit, because their few clients would rarely exceed it.

## Results

Paired slices against the release, with three stores and the client on 8 cores that ran nothing else. The disk was shared. Each figure is the median
of 5 to 8 pairs, with their range.

| Workload | Share of the release's rate, % |
| --- | --- |
| Ten wallets, 256 callers | 101 (93 to 119) |
| 100 wallets, 64 callers | 94 (82 to 127) |
| 1,000 wallets, 128 callers | 95 (90 to 98); 93 (89 to 102) before |
| 10,000 wallets, 128 callers | 94 (87 to 111) |
| A hot payer, 512 callers | 107 (83 to 114) |
| A single caller on the same two wallets | 102 (100 to 108) |
| Batches of 1,000 keys, in three series | 84 (57 to 107), 93 (77 to 103), 96 (79 to 102); 106 and 102 on 3 busy cores |

The gain on real processes is within the noise. Syncs there often take 0.1 ms, under a tenth of an acknowledgement, and followers then stay lazy.
With the rejected first signal, repeated transfers ran at 106%, a single caller on new wallets at 114%, interactive transfers at 99% for one caller and
105% for 16, and transactions of 500 and 5,000 keys at 96% and 99%.

On 12 saturated stores with 200 ranges, a limit of 12 sends 6.6 Raft messages for a transfer, and a limit of 3 sends 6.4. Whichever cluster was started
first was about 4% faster, in both orders. One of those 16 runs fell to a fifth of the rate, as did one run of the build before; the cause is unknown.

Batches of 1,000 keys cost 6 to 12% more server CPU than in the release. Load is now counted by cost, so their ranges split, and a batch takes 10 to 13
commands instead of 8. Without those splits the CPU time equals the release's, but the rate was 89 and 93%, so they do not explain the lower rate.

Four alternating runs of 0.8 s gave these shares for the front ends, with 256 callers: 98 to 109% for gRPC, 99 to 116% for JSON, and 100 to 128% for
TiKV's client. With 16 TiKV callers they were 116, 144, 149 and 55%.

## After queued commits and overlap homes

Paired slices again. Each figure is the median of one series.

| Workload | Share of the release's rate, % |
| --- | --- |
| Ten wallets | 91 to 104 |
| 100 wallets | 92 to 99 |
| 1,000 wallets | 92 to 96; on the last build 88 and 100 on 3 busy cores, and 90 on 8 |
| 10,000 wallets | 104 to 122 |
| A hot payer | 97 to 116 |
| Declined transfers | About 200 |
| Repeated transfers | About 180 |
| A single caller | 112 to 115; about 100 on the same two wallets |
| Batches of 1,000 keys, in order | 83, 112, 102, 95; on the last build 97 and 104 |
| New wallets, 384 callers | 91 to 94, which is below the threshold of shared homes |
| 16 TiKV callers, 48 alternating runs on 3 busy cores | 106 |

Eleven of the 48 TiKV pairs were below 90%. Six of them were consecutive, at 35 to 71%, and one was at 8%, while the release kept its rate. A further
series of 85 s had no such drop and no latency event. The machine's load average was 50 to 118; the cause is unknown.

Repeated transfers were first at 83 to 93%, because they went to shared homes, where a failed condition costs three times as much as on the fast path. A client whose batches
mostly fail now stays on the fast path. The others share homes from 48 batches in flight to a range. A threshold of 96 left 384 callers at 91 to 92%, against 108% with shared homes.

Batches that wait for a failed store also count as in flight. The 48th then went to a home before any process had detected the failure, and locked a hot key there for 1.7 s
(`TestBlindWritesToAnUnavailableRangeDoNotStopAHotKey`, half of its runs). A range on which no batch has finished for 250 ms therefore does not count as busy.

## Orphaned locks

In virtual time at 500 transfers/s, with 1% of the batch coordinators crashing, the read p99 was 3.9 to 4.0 ms against 3.8 to 4.0 ms without
crashes, and the slowest read took 8.8 ms. `test/requestcost/orphan_test.go` asserts the limits, also for each crash point that leaves locks. It
failed in 3 of 3 runs with a sweep that starts after 6 s, and in its one run with readers that wait 110 ms for a lock.

## The Raft loops

With 200 ranges the loops take 33% of a store's CPU time: 11% in the state machine, 12% in package raft, of which allocation is the largest part, and
1.6% for the log's appends. The largest item of their own was a scan of all commit deadlines in each turn, at 1%. It now runs only when the first
deadline has passed; the gain is below the noise. Package raft clones each proposal, sizes each entry through reflection, and builds an empty append
for each follower after each commit, which the loop drops. No option disables these.

## The wallet mix against the release

An idle 32-core machine, alternately, before client-confirmed reads. The host withheld a third of the CPU time in each build's first run.

| Load | a125263 | 07af7b0 | The same, 10 threads a store |
| --- | --- | --- | --- |
| Saturated, transfers/s | 27,240, 73,824, 70,995 | 62,759, 73,604, 74,229 | 36,400, 72,235, 74,467 |
| 400 ranges, transfers/s | 30,819, 49,494, 51,305 | 30,078, 58,087, 60,512 | |
| 30,000/s, transfer p99 in ms | 619, 23.8, 20.4 | 291, 20.9, 18.5 | 392, 21.9, 18.0 |
| The same, read p99 in ms | 198, 8.2, 7.1 | 66, 7.1, 6.2 | 142, 8.3, 6.3 |

## The workloads of the manual

Several rows of [docs/workloads.md](../docs/workloads.md) took [1.15 to 1.49 times](disk-reads.md#other-workloads) the release's wall time, where 1.11 is 90% of its
speed. The suspects were lazy followers, deferred resolutions, reads that the client confirms, and key filters. We changed none of them. CPU profiles
explained no gap; the time of each chunk or poll, beside the stores' logs, explained two.

| Workload | Cause | Change |
| --- | --- | --- |
| Deletes | A bulk delete has low priority. A store kept pacing for up to 2 s after the load that preceded it, which cost 0.5 s of 3. | Pacing ends once 20 normal requests are overdue at their former rate, after 200 ms at least. Traffic in bursts that are further apart may now meet an unpaced chunk. |
| | Followers counted the small prewrite of each primary as normal work. On two ranges the job paced itself: 16 transactions took 1,151 ms instead of 210. | That prewrite no longer counts. Priorities in Raft entries would need a feature gate. |
| Head of a queue after GC | The writes and then the deletes of its rows had the same median key in two intervals, so the range split, and each poll took two requests. | Load of under 128 requests in an interval must last 2 s instead of 1. The median of 1,000 polls is now 185 to 205 us against the release's 216 to 250, in four runs each. |
| Small transactions without reads | Not found: the servers' CPU time was no higher than the release's. They took two phases in both. | A continuous writer has a quorum confirm the leader, and then commits in one phase. That takes as many round trips, but one entry and one sync less. |

Committing every such transaction in one phase was built first. A confirmation does not show that a range can write, so an occasional writer would lose the
definite failure of its prewrite, for a gain that matters little to it. That build also let new work into an overloaded store, because no one-phase commit
had been a first step before. Each of these planted bugs failed its test in 3 of 3 runs: no confirmation, no rejection under overload, and a primary's
prewrite that counts. The test of the split, which is deterministic, fails without the longer wait.

Wall time over the release's, from alternating runs on 8 reserved vCPUs of a busy machine with a shared disk. Each figure is the ratio of the medians. The
slowest run is also divided by the release's median.

| Workload | Before, 3 runs | After | Slowest run | Runs |
| --- | --- | --- | --- | --- |
| Transactions of 1 key; of 10 | 1.30; 1.12 | 1.03; 0.93 | 1.12; 0.94 | 3 |
| Writes of 0 B; 400 B; 4 KiB | 1.07; 1.05; 1.13 | 0.83; 0.73; 0.84 | 0.90; 0.78; 0.86 | 3 |
| Writes of 400 KiB | | 0.97 | 1.19 | 3 |
| Writes of 4 MiB | 1.07 | 1.00 | 1.18 | 6 |
| Reads of 0 B; 400 B; 4 KiB | 0.75; 0.82; 1.05 | 0.89; 0.84; 1.05 | 0.91; 0.86; 1.08 | 3 |
| Reads of 400 KiB | | 0.99 | 1.14 | 3 |
| Reads of 4 MiB | 1.32 | 1.01 | 1.10 | 6 |
| 10,000 sequential inserts | | 0.87 | 0.91 | 3 |
| Deletes | 1.20 | 0.97 | 1.13 | 6 |
| Bulk load of 400,000 rows | | 1.02 | 1.06 | 3 |
| Reverse scans of 500,000 rows: one; eight at once; of 10 rows | | 0.92; 1.06; 0.88 | 0.99; 1.17; 2.53 | 5 |
| Head of a queue after GC, 100,000 deleted | | 0.61 | 0.62 | 3 |
| The same, a million deleted | | 0.47 | 0.57 | 3, and 2 of the release |

No change concerned large values. Their reads last a quarter of a second, and the profile's difference was a flush and new log segments that followed
the writes. A small read costs its client 1.4 to 1.5 times the release's CPU time, and the servers 0.75 to 0.94 times. The queue's figure is the mean of 20 polls, 5 ms in all: on 3 shared
vCPUs it was 1.23 and 1.19 after the change, with single runs of up to 2.9.

## Contended wallets and load splits

On stores of 3 or 4 threads, 100 wallets ran at 71 to 83% of the release's rate, and 1,000 wallets at 78 to 92%, with or without pairs and the fast path. The release's client was as slow on
the new stores. Those stores looked up 0.3 primaries for each transfer, and the release's none: their range had split. The limit for a load split follows the threads of a store, where the
release took the CPUs of the machine. A range with a quarter of its load on four or more hot keys now needs three times that load.

Paired slices on 8 cores. Each figure is the median of one series of 4 to 6 pairs.

| Workload | Share of the release's rate, % |
| --- | --- |
| Ten wallets, 256 callers | 113 |
| 100 wallets, 64 callers | 100, 106, 108 |
| 1,000 wallets, 128 callers | 110 |
| 10,000 wallets, 128 callers | 129 |
| One payee, 2,048 callers, if a single hot key also delays the split | 90, 93, 97 |
| The same, as it is now | 99 |

## The final comparison

The release and `85c01950` alternated, each with its own client and three stores, on 8 reserved vCPUs of a machine with a load average of 23 to 150. Runs took 1 to 6 s, and single ones
vary by a quarter. The wallet mix, the random keys and JSON ran on `54b8bf36`, which differs in the block cache's size. Each figure is the median of its runs.

| Workload | Release | This build | Share of the release's speed, % | Runs of each |
| --- | --- | --- | --- | --- |
| [The wallet mix](client-cpu.md#what-stands-in-the-way), one client with 4,096 callers, transfers/s | 25,724 | 25,845 | 100 | 4 |
| Ten wallets, 256 callers | 7,456 | 7,708 | 103 | 5 |
| 1,000 wallets, 128 callers | 7,900 | 8,558 | 108; 95 by adjacent runs | 5 |
| A hot payer, 512 callers | 27,297 | 26,265 | 96 | 5 |
| Declined transfers, 256 callers | 60,191 | 106,181 | 176 | 5 |
| Repeated transfers, 256 callers | 77,178 | 112,856 | 146 | 5 |
| The gateway's gRPC, 256 callers | 9,409 | 9,316 | 99 | 3 |
| The gateway's JSON, 256 callers | 6,607 | 6,764 | 102 | 3 |
| TiKV's client, 256 callers | 7,155 | 7,401 | 103 | 3 |
| TiKV's client, 16 callers | 1,494 | 1,738 | 116 | 15 |
| A single caller's median, us: a transfer; on the same two wallets; a read | 2,116; 2,175; 605 | 1,513; 1,257; 507 | 140; 173; 119 | 5 |
| Batches of 1,000 adjacent keys, 8 callers, batches/s | 310 | 378 | 122 | 5 |
| Batches of 1,000 random keys, 8 callers, from an empty cluster | 304 | 204 | **67** | 3 |

One run with 16 TiKV callers fell to 417 transfers/s, like those above; the cause is still unknown. The release's slowest had 735.

### Batches of random keys

The load meter attributed the size of a write to its first key. From 64 KiB on, that key was always sampled and made up half of the samples, so a load split cut off only the start of a range.
After 6 s, three quarters of the key space were still in one range, where the release had 8 to 13 even ones.

| Batches/s, three runs of 4 s | Release | First key | Random key |
| --- | --- | --- | --- |
| Stores of 3 threads | 327, 264, 304 | 197, 204, 217 | 229, 238, 251 |
| Stores of 8 threads, as many as the CPUs | 300, 287, 293 | 191, 205, 210 | 300, 253, 272 |

With a random key the splits are even. Stores of 3 threads then have 19 to 25 ranges, because the limit for a split follows the threads, and each batch writes to all of them.
The meter now samples a random key.
