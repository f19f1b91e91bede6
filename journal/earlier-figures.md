# Earlier figures

These tables stood in the manual at `801dc0e`, or, in the last section, at `6d0c53bb`. Most were measured on earlier builds, and no other entry has their runs. The manual has since replaced or
shortened them. "The present client" and "the current code" mean the build of that time.

## The wallet mix at `d0aa8ed`

A † run is one in which the vCPUs waited for the host for 10 s or more in all. [release-comparison.md](release-comparison.md) has the later runs.

### Against PostgreSQL

PostgreSQL 18 with 3 replicas is the fastest of the peers that were tried (etcd, MongoDB). Both run the same transfers and
reads, without the report, on 12 server and 4 client vCPUs: 1,000,000 wallets, a closed loop, 15 s after a 5 s warm-up, on
fresh data and alternately. perkv has 2,048 callers and PostgreSQL 192, its best. An earlier version, commit `d0aa8ed`, built with cgo. A fault test
loaded the other 14 vCPUs meanwhile, which slows both.

| Skew | Database | Transfers/s, 3 runs | Server CPU, µs | Client CPU, µs | Ratio of the medians |
| --- | --- | --- | --- | --- | --: |
| Uniform | perkv | 33,878, 42,815, 42,275 | 225 to 262 | 73 to 88 | 3.08 |
| | PostgreSQL | 9,389, 14,022, 13,740 | 701 to 933 | 212 to 281 | |
| Merchant | perkv | 40,731, 42,805, 41,037 | 230 to 241 | 76 to 79 | 4.45 |
| | PostgreSQL | 8,609, 9,220, 9,580 | 953 to 1,061 | 259 to 281 | |

The goal is 3. Each pair of runs has a ratio of 3.05 or more; the slowest run of perkv over the fastest of PostgreSQL gives 2.42 and 4.25.

### Within the latency bounds

```sh
scripts/bench-wallet.sh bin/perkv --wallet-count 1000000 --warmup 10s --duration 15s --skew merchant --rate 30000
```

An open loop, timed from the scheduled arrival. Every run held its rate to within 1% and had no error. These figures are of an earlier version,
commit `d0aa8ed`, built without cgo as the releases are. Its first and third runs are † runs.

| Skew | Transfers/s | Transfer p50 / p99 / p99.9, ms | Read p50 / p99 / p99.9, ms | Busiest merchant p99, ms | Server / client CPU, µs |
| --- | --: | --- | --- | --: | --- |
| Merchant | 30,000 | 9.8 / 24 / 36 | 2.1 / 6.4 / 12 | 33 | 540 / 122 |
| | 30,000 | 6.2 / 18 / 29 | 1.7 / 4.2 / 10 | 23 | 588 / 124 |
| | 30,000 | 6.6 / 19 / 31 | 1.7 / 4.8 / 14 | 24 | 566 / 121 |
| | 40,000 | 12 / 33 / 54 | 2.5 / 9.2 / 24 | 40 | 422 / 107 |
| | 40,000 | 8.7 / 21 / 35 | 1.8 / 5.1 / 14 | 25 | 448 / 108 |
| | 40,000 | 8.5 / 21 / 38 | 1.8 / 5.6 / 19 | 27 | 438 / 104 |
| One payee | 20,000 | 6.3 / 11 / 15 | 1.5 / 3.4 / 7.2 | 11 | 497 / 155 |
| | 20,000 | 5.7 / 9.6 / 12 | 1.4 / 2.8 / 4.8 | 9.6 | 471 / 141 |
| | 20,000 | 5.4 / 43 / 97 | 1.4 / 2.7 / 6.6 | 43 | 450 / 133 |

With a million wallets and in short runs, the machine holds 30,000 transfers/s, or 20,000 into one wallet, within the bounds in two of
three runs. The goal of 80,000 is not met. Far below saturation most of the CPU time is wake-ups and system calls for small batches.

### At saturation

Uniform skew was measured on an earlier version, with the script above, `--concurrency 4096 --warmup 8s --duration 10s` and no `--rate`. Its first and third runs, and the
first of the baseline, are † runs. The baseline is commit `3ff0c32`, the
first that ran the mix ([journal/baseline.md](baseline.md)); the two alternated.

| Commit | API | Skew | Transfers/s, 3 runs | Transfer p99, ms | Server / client CPU, µs |
| --- | --- | --- | --- | --- | --- |
| `d0aa8ed` | Batch | Uniform | 65,979, 81,060, 74,477 | 51 to 67 | 232 to 258 / 70 to 78 |
| | Interactive | Uniform | 45,706, 51,689, 53,359 | 100 to 141 | 310 to 325 / 131 to 134 |
| Baseline | Interactive | Uniform | 34,777, 49,679, 49,484 | 82 to 165 | 378 to 478 / 108 to 133 |

The interactive API reaches 64 to 72% of the batch API's rate; the goal is 60%. Under merchant skew, that version's busiest merchant had a p99 of 1.3 to 1.4 times the overall
one. The baseline has no batch API, and under merchant skew it reached about 7,300 transfers/s, with timeouts.

## Failover and overload

Real processes on loopback, with the wallet mix and 200,000 wallets. Unless stated, nodes and client had 7 vCPUs of an AMD EPYC virtual
machine whose host has other tenants, so the peak of one setup varied by up to a half. Each figure has three runs.
[journal/overload.md](overload.md) has the details.

```sh
measure() { taskset -c "$1" go test ./test/faults -v -timeout 0 -measure -wallet-count 200000 -server-cpus "${@:2}"; }
measure 5-7 0-4 -run OP5 -store-count 3 -skew merchant    # Or -skew uniform, or -api interactive.
measure 5-6 0-4 -run FailoverServes -skew merchant -load-share 0.75
measure 24-31 0-23 -run HotKeyLeader -store-count 3 -max-procs 8 -memory-limit 8589934592 -rate 20000
measure 24-31 0-23 -run LatencyRecovers -max-procs 5 -memory-limit 8589934592 -skew merchant -rate 21000 -wallet-count 2000000
measure 6-7 0-5 -run LowPriorityDelete -store-count 3 -skew merchant -rate 2000
measure 6 0-5 -run Orphan -store-count 3 -rate 2000
```

**Overload.** An open loop offers a multiple of the closed-loop peak to 3 stores. The nodes had 6 vCPUs and the clients 10. The table gives the commits as a share
of the peak, one figure for each run. The last run is of the present client, whose peak the host had lowered.

| Load | One client process | 16 client processes |
| --- | --- | --- |
| 1.5 times the peak | 95, 106, 94, 93% | 97, 98, 98, 120% |
| 3 times | 94, 103, 97, 120% | 113, 92, 102, 93% |
| 10 times | **76**, 109, 97, 94% | **22, 27, 39**, 135% |

At ten times, the load generators saturate the clients' CPUs. With 8 processes on fewer vCPUs, the present client kept **17, 39 and 71%**.
[journal/backlogs.md](backlogs.md#results) has the details, and the discarded runs.

`TestOP5OverloadKeepsThroughputAndRecovers` offers three times the peak for 15 s, with a 1 s timeout, and then half of it. Its target is 85% of the peak, and
from the sixth second after the surge no error and at most twice the earlier p99. With 4 + 4 vCPUs it kept 97, 95 and 92%, but one run then
had **2.7 times** its earlier p99. Without any surge, the p99 of a second also varies by a factor of 2 with the cycle of compactions. The
interactive API saturates the clients' CPUs, and has not been measured with the present admission control.

**Low priority.** Beside 8 workers that each delete 4,000 keys of one range in a transaction, the p99 of 2,000 transfers/s was 1.0, 1.2 and 1.4 times its earlier
6 to 7 ms, and the job deleted 2,900 to 3,400 keys/s. The nodes had 6 vCPUs and the clients 2. The target is 1.5 times.

**Failover.** The slowest transfer after SIGKILL, with 6 stores in 3 zones on 5 + 3 vCPUs, under merchant skew at 80% of the peak. For a zone, that is 80% of
what the other two carry. No call failed (`TestFaultsAtThePeakDelayNoCall`).

| Killed | Slowest transfer (target 2 s) |
| --- | --- |
| The store that leads the most ranges | 1.46, 1.06, 0.75 s |
| The oracle leader | 0.91, 1.10, **2.11** s |
| The zone of the oracle leader | 0.89, 0.68, 0.73 s |

A rolling restart of 5 stores and 3 meta nodes at half of the peak failed no call, and the slowest transfer took 0.30, 0.24 and 0.15 s. At 80%, it took
**1.2 and 2.5 s** (target 0.8 s), and in an earlier run calls failed.

The remaining figures are of an earlier version, which noticed a killed process only by its silence.
The next table gives the longest time without a commit on any range or on the two hottest keys, on 5 stores under merchant skew at 75%
of the peak (12,600 to 17,800 transfers/s). No run had an error. The backlog takes time to drain at this load, so single transfers take longer.

| Fault | Store | Oracle leader |
| --- | --- | --- |
| SIGKILL | 0.91, 1.14, 1.30 s | 0.78, 0.85, 1.05 s |
| SIGSTOP | 1.01, 1.26, 1.68 s | 0.85, 0.93, 1.02 s |
| Cut off | 1.04, 1.39, 1.68 s | 0.94, 1.03, 1.35 s |

| Test | Result |
| --- | --- |
| SIGKILL of the leader of one payee at 20,000 transfers/s, on 24 + 8 vCPUs | No commit for 1.11, 0.77 and 0.84 s; slowest transfer 1.2 s. No error, nothing lost or paid twice. |
| SIGKILL of one of 5 stores at 21,000 transfers/s on 24 + 8 vCPUs, 70% of the rate that 3 stores hold within the latency bounds, with a repair delay of 5 s | The replicas are rebuilt 7 s after the kill. The median of each second's transfer p99 in seconds 11 to 25 was 19, 12 and 13 ms, against 19, 13 and 13 ms before. Single seconds reached 31 ms. |
| The same at 4,500 transfers/s on 5 + 3 vCPUs with 3 million wallets, where [copies yield](../docs/internals/replication.md#moving-a-replica) | The replicas are rebuilt 10.5, 13.0 and 10.0 s after the kill. The worst second of the rebuild has a p99 of 135, 208 and 97 ms, against medians of 103, 123 and 50 ms before. |
| 1% of coordinators crash, 2,000 transfers/s, both skews | Read p99 3.3 to 5.1 ms, which is 1.0 to 1.2 times that without crashes. Slowest read 16 ms. |
| 1% of coordinators crash, closed loop | 96, 92 and 96% of the throughput without crashes. |
| 10,000 transactions abandoned within half a second | No lock is left 0.71 to 0.76 s after the last one. |

From single runs of an earlier version, on 5 stores and 9 CPUs:

| Test | Result |
| --- | --- |
| A store returns after 8 s, at 7,500 transfers/s with the client on the same 4 vCPUs | The worst second after its return has a transfer p99 of 215 to 315 ms after SIGKILL, and 276 to 451 ms after SIGSTOP. |
| 6 splits and 29 leader transfers a second under locks | Nothing lost, no error. |

## The storage engine

`CGO_ENABLED=0 go test -run '^$' -bench . ./internal/mvcc`: one million wallets with two versions of the balance and two
ledger entries each, all in the block cache. Two runs on a 32-vCPU AMD EPYC virtual machine with a load average near 30.
Flushes and compactions run on other cores and are not included.

| Operation | Time |
| --- | --- |
| Point read from the version cache | 1.0-1.1 µs |
| Point read from Pebble; of an absent key | 14-16 µs; 8-11 µs |
| Key of an ascending 1,000-key read, cached; not cached | 0.4-0.5 µs; 1.5-1.9 µs |
| Scan of 11 rows | 20-21 µs |
| Row of a long scan, forward; reverse | 0.43-0.45 µs; 0.55 µs |
| Prewrite and commit of 4 keys, evaluated and applied; applied only | 19-20 µs; 14 µs |
| Key of a 500,000-key transaction, with a checkpoint | 2.7 µs |
| Collected version | 1.4 µs |

One range applies its log on one thread, which limits it to about 70,000 four-key transactions per second here.

## A restart of all nodes

| Item | Limit |
| --- | --- |
| A restart of all nodes | Needs spare CPU time for meta. 201 stores and 3 members on 6 cores served after 8.0 to 8.5 s, in three runs. On 4 cores, of which they use 3.1 when idle, one run took 38 s. |

## Gateway and TiKV front end

```sh
SERVER_CPUS=0-11 CLIENT_CPUS=12-31 scripts/bench-front-ends.sh bin/perkv -warmup 700ms -duration 2s -runs native:4096:2,grpc-go:4096:4
```

Closed loops of interactive transfers without other reads, at commit `0fb6364` without cgo. The cluster and the front end have 12 vCPUs and
the callers 20, or all share 32. The Go client's rows are thousands of transfers/s in 3 runs, each the better of 1 and 2 instances.
The other rows are percentages of them, with the library's instances in parentheses. **The target is 50.** The second run on 12 + 20 and all
shared ones are † runs. The Go client peaks with 4,096 callers.

Small transfers have 64 B ledger entries. Large ones update 100 balances (`-key-count 100 -entry-size 0`, 8 callers), or have 16 KiB
entries (`-entry-size 16384`, 256 callers).

| Caller | Small, 256 callers | 1,024 | 4,096 | 100 keys | 16 KiB |
| --- | --- | --- | --- | --- | --- |
| **12 + 20 vCPUs:** Go client | 31.1, 27.5, 31.8 | 70.2, 48.2, 65.8 | 88.0, 66.8, 77.5 | 1.24, 1.17, 1.14 | 11.5, 9.7, 9.4 |
| gRPC, grpc-go (4) | 63, 62, 63 | 53, 58, 56 | 56, 57, 60 | 88, 82, 86 | 70, 83, 82 |
| gRPC, connect-go (8) | 49.8, 46, 47 | 36, 37, 36 | 33, 35, 37 | 80, 78, 82 | 68, 75, 72 |
| JSON, HTTP/1.1 | 51, 49.9, 47 | 34, 39, 36 | 30, 35, 34 | 72, 73, 76 | 68, 79, 73 |
| JSON, `ExecuteCalls` (2) | 53, 51, 51 | 51, 51, 49.6 | 44, 48, 49 | 71, 72, 75 | 57, 67, 61 |
| TiKV, client-go (4) | 57, 51, 56 | 46, 54, 48 | 53, 49.5, 62 | 70, 67, 74 | 71, 83, 81 |
| TiKV, client-go (1) | 49, 57, 57 | 27, 20, 27 | 14, 16, 15 | 68, 67, 70 | 60, 81, 85 |
| **32 shared vCPUs:** Go client | 29.3, 36.3, 34.0 | 64.4, 73.5, 73.4 | 96.6, 96.2, 101.0 | 1.28, 1.24, 1.29 | 10.8, 11.0, 11.1 |
| gRPC, grpc-go (4) | 64, 74, 77 | 61, 62, 62 | 56, 57, 54 | 81, 85, 86 | 86, 79, 80 |
| gRPC, connect-go (8) | 51, 53, 52 | 39, 35, 36 | 30, 31, 32 | 85, 84, 85 | 86, 81, 79 |
| JSON, HTTP/1.1 | 49.9, 54, 52 | 37, 35, 36 | 29, 30, 28 | 74, 76, 78 | 89, 79, 80 |
| JSON, `ExecuteCalls` (2) | 45, 57, 56 | 53, 56, 56 | 49, 53, 51 | 75, 75, 76 | 69, 62, 64 |
| TiKV, client-go (4) | 47, 51, 49.6 | 43, 43, 40 | 34, 35, 32 | 68, 66, 70 | 87, 82, 81 |
| TiKV, client-go (1) | 41, 35, 54 | 24, 21, 14 | 12, 13, 10 | 69, 67, 70 | 67, 64, 64 |

Large transfers meet the target everywhere, and small ones do in every run with grpc-go. At their peak:
- connect-go and JSON miss it. They use the server of `net/http`, which takes 210 to 265 µs of CPU for a transfer, against 100 to 130 on
  grpc-go's. [`ExecuteCalls`](../docs/gateway.md#many-calls-in-one-request) brings JSON to about the target.
- Four instances of client-go meet it in two of three runs on their own CPUs. They miss it on shared ones, where client-go takes about 200 µs,
  most of what the Go client and the nodes need together. One instance stops below 20,000 transfers/s.

The journals of the [gateway](gateway.md) and the [TiKV front end](tikv-front-end.md) have the designs that were tried.

## Other workloads

The cost of workloads other than the wallet mix, measured through the Go client against real processes. Every answer is
checked.

```sh
go test ./test/benchmarks -timeout 0 -benchtime 1x -bench 'ValueSize|TransactionSize|Sequential|Spread|Scan|Queue|Versions|LoadRows|Deletes'
go test ./test/benchmarks -timeout 0 -benchtime 1x -bench BulkLoad -wallet-count 40000000
go test ./test/benchmarks -timeout 0 -benchtime 1x -bench LargeData -data-size-mib 20480 -store-max-procs 4 -load-duration 60s
```

The cluster has one meta member and three stores, each with `--max-procs 2` and 4 GiB. The figures are from single runs
of commit `e9f864c` without cgo, on 14 vCPUs of an AMD EPYC virtual machine whose other vCPUs ran other jobs. Server CPU is the
sum over all nodes, and client CPU includes generating and checking the rows.
[The journal](side-workloads.md#the-workloads-of-the-manual) compares the current code with the previous release.

### Writes

| Workload | Size | Server CPU | Client CPU | Wall time |
| --- | --- | --- | --- | --- |
| One value, 16 clients | 0 B; 400 B; 4 KiB | 590; 590; 570 µs | 190; 190; 180 µs | 180; 170; 180 µs |
| | 40 KiB; 400 KiB; 4 MiB | 1.0; 13; 91 ms | 0.4; 2.6; 23 ms | 0.3; 3.8; 24 ms |
| Key of a transaction, 1 client | 1; 10; 500 keys | 4,700; 410; 21 µs | 950; 59; 3.1 µs | 2,800; 260; 13 µs |
| | 5,000; 50,000; 500,000 keys | 13; 18; 24 µs | 1.6; 1.6; 1.4 µs | 5.8; 5.9; 7.6 µs |
| Sequential insert, 64 clients | 10,000; 100,000 rows | 190; 220 µs | 87; 88 µs | 56; 62 µs |
| Transaction of 50 keys, 16 clients | 1; 5; 50 ranges | 1.7; 2.3; 4.0 ms | 0.4; 0.5; 0.8 ms | 0.6; 0.7; 1.1 ms |
| Row of a bulk load, 22 bytes | 4; 40 million rows | 13; 12 µs | 1.3; 1.2 µs | 2.7; 2.2 µs |
| Restart of all stores after that load | 4; 40 million rows | 6.5; 7.8 s (one store) | | 3.7; 4.7 s |

To load quickly, call `SplitRanges` first, and fill the ranges in parallel with [`LoadRows`](../docs/client.md#bulk-loading). The
table's bulk load uses transactions of a few thousand ascending keys.

### Reads

| Workload | Size | Server CPU | Client CPU | Wall time |
| --- | --- | --- | --- | --- |
| One value, 16 clients | 0 B; 400 B; 4 KiB | 38; 53; 58 µs | 26; 31; 32 µs | 25; 30; 33 µs |
| | 40 KiB; 400 KiB; 4 MiB | 0.16; 1.7; 35 ms | 0.09; 0.6; 7.4 ms | 0.06; 0.4; 19 ms |
| Row of a full scan, 8 ranges at once | 0.5; 5 million rows | 0.29; 0.27 µs | 0.35; 0.15 µs | 0.09; 0.11 µs |
| The same in reverse | 0.5; 5 million rows | 0.32; 0.38 µs | 0.36; 0.19 µs | 0.10; 0.12 µs |
| Row of a single full scan | 0.5; 5 million rows | 0.37; 0.31 µs | 0.33; 0.18 µs | 0.36; 0.30 µs |
| Reverse scan of 10 rows | 0.5; 5 million rows | 100; 120 µs | 65; 73 µs | 33; 40 µs |
| Head of a queue, deleted keys retained, mean of the first 20 polls | 0.1; 1 million deleted | 1.0; 1.0 ms | 0.2; 0.2 ms | 0.9; 0.5 ms |
| The same after garbage collection | 0.1; 1 million deleted | 1.5; 2.0 ms | 0.2; 0.2 ms | 0.4; 0.4 ms |
| Oldest version of a key | 1,000; 10,000 versions | 57; 58 µs | 30; 30 µs | 33; 35 µs |

- A full scan returns 2.6 to 3.7 million rows per second of server CPU. One `ScanRange` reads one range at a time; scan
  several spans of one snapshot concurrently to use more cores.
- Long scans use at most half of a store's processors, and a sixteenth while the store commits. Beside 20,000 transfers/s on
  32 vCPUs (`-store-max-procs 8 -transfer-rate 20000`), eight scans read 1.6 to 4.6 million rows/s. They changed the transfer p99 by
  -33, +4, +6, +8, +9 and +12% on a quiet host, and by +6, +27 and +30% on a contended one. The goal is a rise below 20%.
  With the benchmark's defaults (2 processors, 1,000 transfers/s) on the shared machine, the changes were -18, -37 and +129%.
- Scans [skip the deleted rows](../docs/internals/storage.md#empty-spans) at the head of a queue. The first one after a restart or a change of leader steps over
  them, at about 0.3 µs a row. The queue's rows are from a later run, on 3 shared vCPUs of an Intel Xeon.
- In the storage engine, nine reads of one key take 0.09-0.11 ms at 100,000 versions and 0.10-0.12 ms at a million
  (`go test ./internal/mvcc -run '^$' -bench ManyVersions`).

## Separate machines

Virtual machines whose tunnels took about half of their CPU time, with an idle round trip of 3 to 4 ms. Each figure is one run unless stated. [scale.md](scale.md) has the causes.

### From 3 to 1,000 stores

These figures predate the [fast path](../docs/internals/batches.md).

![Transfers per second from 3 to 1,000 stores](scaling.svg)

Each store has its own machine of 4 vCPUs. Latencies are p50 / p99 in ms.

| Stores | Wallets | Skew and load | Transfers/s | Transfer | Busiest merchant's p99 | Read | Server CPU, µs | Errors |
| --: | --: | --- | --: | --- | --: | --- | --: | --: |
| 3 | 1 million | single, 5,000/s, 40 s | 4,999 | 44 / 73 | 73 | 12 / 20 | 482 | 0 |
| 3 | 1 million | uniform, closed loop, 12 s | 23,353 | 95 / 191 | | 19 / 48 | 286 | 0 |
| 3 | 1 million | merchant, closed loop, 12 s | 22,717 | 91 / 249 | 304 | 20 / 53 | 264 | 0 |
| 12 | 8 million | merchant, closed loop, 20 s | 31,822 | 132 / 392 | 452 | 26 / 89 | 589 | 0 |
| 60 | 40 million | merchant, 80,000/s, 10 min | 80,004 | 86 / 406 | 695 | 41 / 94 | 969 | 0 |

The rows for 3 stores are median runs. In three pairs, merchant skew reached 90, 102 and 108% of uniform.

One wallet met the latency bounds for the measured round trip in 4 of 4 runs, with p99s of 60 to 85 ms against 74 to 108 and of 20 to 33 ms
against 25 to 38. Leave 10 s between runs: in a virtual machine, the exit of one load generator can stall the next. Of 8 runs without that pause,
3 missed the transfer bound, two of them with an unexplained stall of about half a second.

### 60 stores

The cluster had 3 zones, 5 meta members and 240 ranges, and loaded its wallets in 15 s. It held 80,000 transfers/s and 300,000
reads/s with the report running, but **not within the latency bounds**. With the round trip's p99 of 21 ms under that load,
they are 188 ms for transfers and 68 ms for reads. Measured from their hosts, the median machine used 93% of its CPUs and the
busiest 99%; a store process used about 1.2 cores. At a tenth of the load the p99s were about 70 and 30 ms.

At twice the peak the cluster refuses the excess: five of the six clients together committed 93,000 of their 133,000 transfers/s.

These faults were injected at the peak rate, where the machines have no CPU to spare. A failed store delays every hot key,
whose backlog then takes a few seconds to drain.

| Fault | Longest read | Longest transfer | Errors |
| --- | --: | --: | --- |
| A step from 10% to 100%, by new clients | | | None. Two other cold starts, right after an earlier run, refused calls for 5 to 7 s. |
| A killed store | 1.4 s | 3.9 s | None |
| A store paused for 8 s | 1.4 s | 7.3 s, after it resumed | None |
| A killed oracle leader | 1.8 s | 6.1 s | None |
| A destroyed store | 2.5 s | 7.1 s | None. Its replicas were rebuilt after 80 s, of which 60 s are the repair delay. |
| A zone cut off for 20 s | | | 58,000 to 68,000 transfers/s commit, and the rest are refused or time out. |
| A restart of each meta member | 1.4 s | 4.4 s | None |
| A restart of 12 stores, one every 4 s | | | 411 of 20 million calls |
| A restart of all stores, four every 5 s | | | Up to 37% of the calls fail, over 10 s. |

These runs precede the [pacing of a returning store's backlog](../docs/internals/replication.md#catching-up) and the drain of a stopping store.
Restart stores outside the peak, or keep CPU in reserve ([deployment.md](../docs/deployment.md)).

### Power loss

5 stores and 3 meta members at 3,000 transfers/s went through power loss on one, two and all nodes, partitions, a slow
disk, clock jumps and a destroyed node. No acknowledged commit was lost, the replicas agreed, and failover took 1.0 to 1.5 s.

### An hour without faults

3 stores and 3 meta members on 3 vCPUs of one machine were offered 5,483 transfers/s for an hour, 80% of their capacity with version
garbage collection running. No election timeout occurred (`perkv_raft_election_timeouts_total`), and balancing moved about 90 leaders. Other
jobs shared the machine, and for 12 minutes the cluster was overloaded: 1.25 million of 94 million calls failed. Commit `27bffd0`.

On separate machines, a store whose host took 40% of its CPU time fell silent several times, and lost its leaders.

## 40,000 transfers/s on 40 million wallets

```sh
perkv cluster start --directory DIR --no-gateway --gc-retention 30s
perkv bench wallet --wallet-count 40000000 --rate 40000 --process-count 8 --warmup 10s --duration 600s
```

One † run of commit `c4f019cb`, without cgo and from freshly loaded wallets, held its rate without an error, but **outside the bounds**. The host took 2% of the CPU time.

| Transfer p50 / p99 / p99.9, ms | Read p50 / p99 / p99.9, ms | Busiest merchant p99, ms | Server / client CPU, µs | Seconds with a transfer p99 above 100 ms |
| --- | --- | --: | --- | --: |
| 21 / 180 / 425 | 5.1 / 38 / 130 | 475 | 467 / 159 | 126 of 600 |

| Minute | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
| --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| Transfer p99, ms | 71 | 42 | 77 | 62 | 108 | 73 | 120 | 164 | 257 | 386 |
| Read p99, ms | 29 | 21 | 35 | 29 | 45 | 41 | 32 | 41 | 70 | 49 |
| KB written for a transfer on one replica | 1.5 | 1.6 | 2.6 | 2.8 | 2.6 | 2.7 | 3.1 | 3.2 | 3.5 | 3.5 |
| Mean time until a log write is durable, ms | 1.6 | 1.4 | 1.9 | 1.9 | 3.4 | 1.9 | 2.6 | 4.5 | 9.7 | 12 |

The goal is 20 minutes with default settings, within the bounds, and with at most 3 KB in the last five minutes (here 3.2). The run differs from that:

- It lasted 10 minutes, and ended with 7 to 8 GB of tables and 11 GB resident on each store.
- The retention was 30 s, and the load generator was changed to abandon its report after 150 s, because a whole report holds the safe point for 10 minutes.
  Version GC thus ran on each store in half of the seconds, more often than by default.
- No report completed, and the final check of the run's own transfers was omitted. The reads were checked, and a later run verified every ledger and the sum.
- The load generator kept a histogram for each 100 ms, and the stores ran with `GODEBUG=gctrace=1`.

Steps of 15 s followed directly, in this order. **13,000 transfers/s is the highest rate that was within the bounds.** The first two steps began while compactions and version GC may
still have been catching up, and no rate between 13,000 and 18,000 was tried.

| Transfers/s | 18,000 | 12,000 | 8,000 | 10,500 | 12,000 | 13,000 |
| --- | --- | --- | --- | --- | --- | --- |
| Transfer p99; read p99, ms | 20; 7.6 | 121; 5.9 | 12; 4.0 | 10; 3.8 | 9; 3.8 | 10; 3.7 |

After a restart of all nodes on that data, 25,000 transfers/s had no error, and p99s of 193 and 93 ms over the first 35 s. At 40,000, [calls failed](aged-latency.md#restarts).

### The time and the tail of that run

| Of | Shares |
| --- | --- |
| The machine's CPU time | 59% user, 19% kernel, 20% idle (3% with disk I/O pending), 2% taken by the host |
| The disk | Busy for 76% of the time, with 330 MB/s of writes and almost no reads |
| A store's CPU time in the last minute | 25% compactions and flushes, 18% sockets and their frames, 15% scans, 12% apply, 10% execution of transfers |
| A commit request, 12 ms on average | A replication takes 10 ms, a log write 3.9 ms, a timestamp 1.9 ms and an evaluation 1.0 ms |

| Periods | Share of the time | Share of the slowest 1% of transfers | Of reads |
| --- | --: | --: | --: |
| Log writes took over 3 ms on average | 18% | 93% | 36% |
| Go's collector ran in a client process | 28% | 36% | 61% |
| It ran in a store, within about a second | 36% | 29% | 44% |
| The host took over 3% of the CPU time | 27% | 2% | 26% |
| None of these; the p99s were 52 and 25 ms | 28% | 2% | 9% |

The slowest transfers thus wait for the disk, which three stores share, and the slowest reads for the clients' collector. Without either, requests still wait for a CPU at each hop
([measurements](aged-latency.md)).

## The manual at `6d0c53bb`

### Within the latency bounds

This section, the next and that on the first version measure commit `85c01950`, built without cgo as the releases are. Each run has a new cluster. Several client processes (`--process-count`) share the rate
and the callers, and have 2 threads each. [The journal](release-comparison.md) has every run, also those of the versions compared.

```sh
scripts/bench-wallet.sh bin/perkv --wallet-count 1000000 --warmup 6s --duration 12s --rate 30000 --skew single --concurrency 4096
```

An open loop on a million wallets, timed from the scheduled arrival. Every run held its rate and had no error. The merchant rows have `--concurrency 8192`.

| Skew, transfers/s, client processes | Transfer p50 / p99 / p99.9, ms | Read p50 / p99 / p99.9, ms | Busiest merchant p99, ms | Server / client CPU, µs |
| --- | --- | --- | --: | --- |
| Merchant, 30,000, 8 | 7.1 / 54 / 92† | 2.5 / 19 / 47 | 99 | 453 / 219 |
| | 5.4 / 13 / 22 | 1.9 / 5.5 / 8.3 | 26 | 497 / 235 |
| | 6.1 / 26 / 90 | 2.1 / 20 / 104 | 38 | 494 / 236 |
| One payee, 30,000, 1 | 5.7 / 11 / 17 | 1.1 / 4.0 / 12 | 11 | 348 / 151 |
| | 6.0 / 12 / 17 | 1.1 / 4.1 / 16 | 12 | 345 / 149 |
| | 6.8 / 18 / 27 | 1.2 / 4.6 / 21 | 18 | 352 / 154 |
| One payee, 20,000, 1 | 5.2 / 9.0 / 19 | 1.1 / 3.0 / 10 | 9.0 | 439 / 186 |
| | 6.0 / 14 / 17† | 1.2 / 4.0 / 10 | 14 | 400 / 170 |
| | 5.4 / 10 / 14 | 1.1 / 3.0 / 7.3 | 10 | 448 / 187 |

One wallet receives 30,000 transfers/s within the bounds. **With merchant skew and 8 client processes, no run at that rate was within them**; the goal there is 12 and 4 ms.
Far below saturation most of the CPU time is wake-ups and system calls for small batches. [Aged data](../docs/performance.md#40-million-wallets) lowers the rate.

### At saturation

```sh
CLUSTER_FLAGS='--store-count 3' scripts/bench-wallet.sh bin/perkv --wallet-count 1000000 --warmup 6s --duration 12s --concurrency 4096
```

A closed loop, with merchant skew unless stated. No run had an error. The ratio compares the medians with those of the previous release, `a125263`, which ran alternately.
In all, the release lost more CPU time to the host, which raises the ratios: that of the first row is 1.07 against the release's best run.

| Stores, client processes, wallets | Transfers/s, 3 runs | Transfer p99, ms | Read p99, ms | Server / client CPU, µs | Ratio | Goal |
| --- | --- | --- | --- | --- | --: | --: |
| 3, 1, 1 million | 71,837, 79,228, 73,550† | 58 to 69 | 16 to 18 | 249 to 257 / 73 to 76 | 1.18 | 1.3 |
| 3, 32, 1 million | 58,447, 70,090, 60,485 | 116 to 156 | 26 to 31 | 267 to 289 / 135 to 162 | 1.12 | 1.4 |
| 24, 8, 4 million | 49,199†, 49,121†, 47,568 | 70 to 74 | 42 | 413 to 430 / 113 to 118 | 1.52 | 2 |
| 3, 8, 4 million, `--range-count 400` | 70,370, 73,093, 62,640† | 82 to 103 | 24 to 28 | 274 to 294 / 93 to 105 | 1.37 | 1.7 |
| 3, 1, 1 million, `--api interactive --skew uniform` | 69,474, 66,756, 63,707† | 52 to 60 | 20 to 22 | 240 to 257 / 107 to 118 | 1.13 | 1.2 |

No goal is met.

### Against the first version

Commit `3ff0c32` is the [first that ran the mix](baseline.md), and has only the interactive API. The two versions alternated, with the command above and
`--warmup 4s --duration 10s`. All are † runs: the host withheld 3 to 19% of the CPU time, so the rates are lower than above.

| Skew | Version, API | Transfers/s, 3 runs | Transfer p99, ms | Errors in a run | Ratio of the medians |
| --- | --- | --- | --- | --- | --: |
| Merchant | Current, batch | 40,258, 52,250, 68,041 | 68 to 138 | 0 | 12 |
| | First, interactive | 4,337, 3,914, 5,978 | 10,800 to 11,700 | 1,892 to 2,566 | |
| Uniform | Current, batch | 64,562, 63,443, 69,870 | 55 to 82 | 0 | 2.0 |
| | First, interactive | 26,648, 33,010, 40,306 | 113 to 172 | 0 | |

### Fault tests and audits

None of these runs found a violation, and the cluster recovered after every round. Each had 5 minutes of faults, on 3 or 4 shared vCPUs.
They are of an earlier version, and the audits precede the fix of a [lost commit](independent-check.md#one-lost-commit) that a shorter run found.

| | Fault test | Fault test | Audit | Audit |
| --- | --: | --: | --: | --: |
| Replicas; meta members | 3, changing to 5 and back; 3 | 5; 5 | 3, changing to 5 and back; 3 | 5; 6 |
| Commits | 62,001 | 58,315 | 23,182 | 30,876 |
| Kills, pauses and restarts | 59 | 61 | 36 | 33 |
| Partitions and delays | 27 | 25 | 16 | 15 |
| Faults with old disks on a minority; with empty or absent disks | 12; 4 | 15; 5 | 7; 4 | 14; 5 |
| Old disks on all meta members | 3 | 4 | 3 | 3 |

### Against 469ac2b4

Commit `58a5aa09`, built without cgo as the releases are, ran alternately with the release, without an error. Every run is a † run, and the release waited longer for the host in each pair, which raises the ratios.

| Load | This version | 469ac2b4 | Ratio of the medians |
| --- | --- | --- | --: |
| 3 stores, saturated, transfers/s | 65,861, 68,009, 82,726 | 66,369, 77,689, 68,670 | 0.99 |
| 32 client processes | 55,664, 57,748, 70,230 | 57,680, 66,828, 62,796 | 0.92 |
| 24 stores | 47,222, 49,426, 54,742 | 41,170, 38,486, 52,517 | 1.20 |
| 400 ranges | 66,545, 72,739, 72,889 | 59,470, 56,735, 69,098 | 1.22 |
| Interactive, uniform skew | 71,864, 71,814, 66,890 | 57,420, 65,277, 71,039 | 1.10 |
| 30,000/s from 8 processes: transfer; read p99, ms | 14, 11, 15; 6.0, 4.8, 5.6 | 28, 19, 16; 9.4, 9.3, 6.2 | |
| 20,000/s into one wallet: transfer p99, ms | 10, 9.2, 11 | 15, 11, 11 | |

On a quieter host, [six runs of each](../journal/overload-on-idle-cores.md#throughput-against-469ac2b4) with 32 client processes and a later commit had a ratio of 1.00.
On a quieter host, `c9f2010b` gained only 1 to 6%, so most of the gains above were the host's.
