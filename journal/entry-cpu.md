# A store's CPU time for each entry

## Problem

On 60 stores with 400 replicas each, a transfer with its reads cost 830 to 1,030 us of server CPU, against 260 on three stores. Almost
nothing is batched there: each entry and each message belongs to another group, whose memory is cold. The profile of four saturated stores was flat:

| Part | Share, % |
| --- | --: |
| Sockets and the scheduler | 23 |
| The Raft loops without the state machine | 21 |
| Of that, package raft | 11 |
| Apply, on leaders and followers | 11 |
| Scans; point reads from Pebble | 6; 4 |
| Flushes and compactions | 6 |

For one entry on three replicas, package raft builds about ten messages with pointer fields and five Readys. It has no option that avoids them.

## Options

| Option | Result |
| --- | --- |
| A Raft implementation of our own | Not built. It would also replace elections, log repair and joint consensus, which cost nothing. |
| A follower handles routine messages itself, and rebuilds its RawNode from the log | Kept. The loops without the state machine: 20% of a local profile, against about 25% estimated from the parts that it removes. |
| A leader rebuilds its RawNode by replaying its election | Not built. A new leader takes its whole log for synced, so it could count entries that its disk lacks. |
| A leader's RawNode lags, and is told of up to 256 entries at once | Kept: 20 to 12% of that profile. The update runs in warm memory, and checks the commit index of the bypass. |
| A follower's window under 16 KiB lasts up to 4 s instead of 1 | Kept. Growing the stacks of their goroutines alone was 1% of the profile. Its gain was not measured by itself. |
| A key filter is built after a 128th as many absent keys as versions, not a 48th | Kept. With cold memory an absent key cost about 50 us. It matters only in the first minutes of a leader, and was not measured by itself. |
| Profile-guided optimization | Not kept. Server CPU fell by 1 to 4% in three pairs, and so did that of the clients, which the profile did not cover. The build takes 3.4 CPU-minutes more. |
| Fewer threads than vCPUs | Not kept; see below. |

The first leader's bypass proposed all its entries at once. Flow control counts appends, so a hung follower then received 1.5 times its limit,
which `TestOP3HungFollowerCostsNoLatencyAndBoundedMemory` caught.

## Results

`go test ./internal/multiraft -run '^$' -bench Propose -benchtime 300000x`: three hosts in one process on 3 vCPUs, three alternating runs. The figures are
sums over the three replicas, for one command.

| Case | CPU before, us | After | Allocations before | After |
| --- | --- | --- | --: | --: |
| 4,000 groups, one command in an entry | 69, 77, 71 | 26, 33, 24 | 164 | 14 |
| 48 groups, batched | 11.2, 10.9, 11.9 | 6.0, 7.7, 5.9 | 33 | 4 |

Three saturated stores with 400 ranges and 8 client processes on 32 vCPUs, alternately, without and with the four changes. The second run before them waited
292 vCPU-seconds for its host, and the others 1 to 65.

| Build | Transfers/s | Server CPU, us |
| --- | --- | --- |
| Before | 54,214, 25,817, 60,176 | 348, 409, 320 |
| After | 62,068, 63,196, 54,944 | 297, 291, 307 |

Nine local stores on 8 vCPUs, three of each build at the same time, showed 1 to 2%: when they compete for the CPUs, the slower build batches more.

What remains has no large part. On 60 saturated stores, a scan of 11 rows takes a tenth of the profile, nearly all of it in one seek for each sorted run. A filter
for such seeks would have to know the layout of the keys. No other function outside the kernel has more than about 2%.

## Threads

We suspected that idle threads cause a store's 50,000 context switches a second. 60 stores of 4 vCPUs changed `GOMAXPROCS` every 5 s, at 64,000 transfers/s. These
are the medians of the machines in each of three intervals:

| Threads | The store's CPU, % of a vCPU | The machine's context switches, thousands a second |
| --: | --- | --- |
| 4 | 116, 116, 116 | 63, 63, 65 |
| 3 | 111, 112, 110 | 60, 59, 67 |
| 2 | 103, 102, 103 | 58, 54, 61 |

Most switches are therefore not the store's idle threads. Two threads would not suffice at saturation. The latency was not recorded.

## Planted bugs

Each failed a test of `bypass_test.go` in its one run: an acknowledgement before the sync, a follower that applies before its sync, an append whose
previous term is not compared, a leader that counts its unsynced entries, a rejection that the bypass swallows, and a rebuilt RawNode whose first Ready is not
accepted. A truncation during a leader's bypass changed no result, because the next acknowledgement ends the snapshot state that it causes. Its test checks
only that the bypass ends.

## Large values and version GC

A run of [docs/workloads.md](../docs/workloads.md) on other cores showed three figures at twice their earlier values. The release and `5d8aa40b` ran alternately, six times each:

| Workload | The release, median (range) | `5d8aa40b` |
| --- | --- | --- |
| Write of 4 MiB, wall time in ms | 30 (20 to 58) | 26 (17 to 33) |
| The same, server CPU in ms | 88 (71 to 287) | 133 (57 to 176) |
| Read of 400 KiB, wall time in ms | 0.48 (0.36 to 0.57) | 0.42 (0.41 to 0.64) |
| The same, server CPU in ms | 1.6 (1.0 to 1.8) | 1.5 (1.0 to 3.0) |

These cases last a second or less, and their CPU time includes whichever flush falls into them.

The benchmark of a collected version included a compaction, which an idle range now runs to return its space and the release's did not. It is now timed separately.
Before small stores [kept the larger cache](aged-latency.md#the-block-cache), the pass alone took 1.6 to 1.8 us for a version against the release's 1.0 to 1.2, in three pairs. The profiles differ only in block reads: the release had
the 400 MB of the benchmark in its block cache, which is [now bounded](aged-latency.md#the-block-cache). A pass over more data than that cache holds reads its blocks in both.

Scans with that bound, in pairs on a busy machine. The last three pairs through the client had 3 vCPUs, and the others 8.

| Workload | The release | With the bound |
| --- | --- | --- |
| 5 million rows through the client, wall time in us for a row of one scan | 0.35, 0.33, 0.29, 0.28, 0.36 | 0.31, 0.39, 0.26, 0.28, 0.38 |
| The same, eight scans at once | 0.13, 0.09, 0.15, 0.15, 0.16 | 0.12, 0.10, 0.14, 0.15, 0.18 |
| The same, a reverse scan of 10 rows | 33, 31, 38, 40, 47 | 28, 48, 29, 28, 44 |
| In the engine, us: a scan of 11 rows | 32, 34 | 41, 33 |
| The same, a row of a long scan: forward; reverse | 0.80, 0.74; 0.70, 0.67 | 0.83, 0.77; 0.75, 0.75 |
