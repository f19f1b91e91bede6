# The wallet mix against the release

## `85c01950`
`85c01950` ("new") and the release `a125263` alternated three times, release first, on a 32-core AMD EPYC virtual machine that ran nothing else, built without cgo. Each run has a new cluster,
a 6 s warm-up and 12 s of the wallet mix, with merchant skew unless stated. Closed loops have 4,096 callers in all. Several client processes have 2 threads each. No run had an error or a wrong answer,
and none was discarded. Each cell has the three runs in order. Steal is the CPU time that the host withheld from all vCPUs in the run's 30 s or so, set-up included.
Measured by the host, the vCPUs waited for 305, 87 and 30 s in the release's rounds of 4 minutes, and for 76, 28 and 76 s in the new version's.

| Stores, client processes, wallets | Version | Transfers/s | Transfer p50, ms | Transfer p99, ms | Read p50, ms | Read p99, ms | Server CPU, us | Client CPU, us | Steal, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 3, 1, 1 million | Release | 59,877, 62,098, 68,989 | 39, 32, 27 | 108, 82, 75 | 6.1, 7.7, 7.1 | 22, 22, 22 | 280, 258, 256 | 80, 77, 76 | 51, 68, 17 |
| | New | 71,837, 79,228, 73,550 | 29, 24, 27 | 69, 58, 62 | 6.5, 6.5, 6.8 | 18, 16, 18 | 257, 249, 254 | 76, 73, 74 | 3, 0, 25 |
| 3, 32, 1 million | Release | 45,789, 54,235, 54,143 | 40, 34, 33 | 182, 141, 141 | 9.5, 8.4, 8.5 | 31, 27, 27 | 372, 333, 335 | 160, 142, 143 | 39, 2, 1 |
| | New | 58,447, 70,090, 60,485 | 33, 26, 32 | 156, 116, 149 | 6.3, 6.0, 6.3 | 31, 26, 28 | 289, 267, 284 | 162, 135, 155 | 4, 0, 3 |
| 24, 8, 4 million | Release | 27,460, 32,661, 32,405 | 51, 43, 43 | 193, 156, 154 | 21, 18, 18 | 68, 56, 57 | 843, 709, 713 | 108, 92, 91 | 30, 1, 4 |
| | New | 49,199, 49,121, 47,568 | 31, 30, 32 | 70, 70, 74 | 12, 12, 12 | 42, 42, 42 | 413, 414, 430 | 113, 114, 118 | 23, 14, 2 |
| 3, 8, 4 million, `--range-count 400` | Release | 44,874, 52,418, 51,183 | 54, 48, 49 | 235, 206, 211 | 5.7, 4.3, 4.5 | 30, 25, 26 | 437, 410, 420 | 102, 94, 95 | 76, 13, 3 |
| | New | 70,370, 73,093, 62,640 | 31, 30, 34 | 87, 82, 103 | 5.2, 5.2, 5.6 | 25, 24, 28 | 280, 274, 294 | 97, 93, 105 | 1, 0, 25 |
| 3, 1, 1 million, `--api interactive --skew uniform` | Release | 46,567, 61,168, 58,942 | 39, 31, 32 | 120, 67, 66 | 10, 8.7, 9.0 | 37, 21, 22 | 302, 279, 292 | 134, 121, 125 | 88, 0, 1 |
| | New | 69,474, 66,756, 63,707 | 27, 28, 29 | 52, 60, 58 | 7.8, 8.1, 8.4 | 20, 21, 22 | 240, 257, 256 | 107, 115, 118 | 0, 1, 19 |

In that order, the ratios of the medians are 1.18 (target 1.3), 1.12 (target 1.4), 1.52 (target 2), 1.37 (target 1.7), 1.13 (target 1.2). No target is met. The release had more steal, above all with one
client: against its best run, the new version's median there is 1.07. A single client is no longer slower than the release's, as it was at `0f2d385`. The limits are in [client-cpu.md](client-cpu.md#what-stands-in-the-way).

| Skew, transfers/s, client processes | Version | Transfers/s | Transfer p50, ms | Transfer p99, ms | Read p50, ms | Read p99, ms | Server CPU, us | Client CPU, us | Steal, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Merchant, 30,000, 8 | Release | 29,998, 29,992, 29,994 | 8.5, 6.9, 7.6 | 28, 20, 23 | 3.0, 2.6, 2.8 | 9.7, 7.8, 8.8 | 558, 567, 571 | 176, 176, 178 | 14, 1, 3 |
| | New | 29,953, 30,008, 29,999 | 7.1, 5.4, 6.1 | 54, 13, 26 | 2.5, 1.9, 2.1 | 19, 5.5, 20 | 453, 497, 494 | 219, 235, 236 | 38, 0, 1 |
| One payee, 30,000, 1 | Release | 30,002, 30,005, 29,997 | 7.5, 6.7, 7.1 | 17, 13, 16 | 1.5, 1.4, 1.4 | 4.2, 3.9, 4.3 | 381, 376, 386 | 128, 124, 128 | 3, 1, 1 |
| | New | 29,992, 29,993, 30,001 | 5.7, 6.0, 6.8 | 11, 12, 18 | 1.1, 1.1, 1.2 | 4.0, 4.1, 4.6 | 348, 345, 352 | 151, 149, 154 | 0, 0, 0 |
| One payee, 20,000, 1 | Release | 20,002, 19,995, 19,997 | 6.2, 5.9, 5.9 | 13, 12, 11 | 1.4, 1.4, 1.4 | 3.9, 3.6, 3.5 | 504, 482, 486 | 157, 147, 149 | 2, 1, 1 |
| | New | 19,999, 19,999, 20,000 | 5.2, 6.0, 5.4 | 9.0, 14, 10 | 1.1, 1.2, 1.1 | 3.0, 4.0, 3.0 | 439, 400, 448 | 186, 170, 187 | 6, 11, 0 |

30,000 transfers/s into one wallet hold the bounds of 20 and 5 ms in every run, as in the release. With merchant skew, no run reaches the target of 12 and 4 ms, or the bounds. The new version's medians are lower,
but **two of its three read p99s are twice the release's worst**. The first had steal. The third had almost none, and its cause is unknown: its p99.9 of 90 and 104 ms suggests one stall.
At these rates the clients use a sixth to a third more CPU time than the release's.

### Against the first version
`3ff0c32` and `85c01950` alternated on another such machine, with one client, 4,096 callers, a million wallets, and 10 s after 4 s. The host was contended: the vCPUs waited for 239, 255 and 83 s
in the first version's rounds of 46 s, and for 372, 202 and 60 s in the new version's of 90 s. No run had a wrong answer.

| Skew | Version, API | Transfers/s | Transfer p99, ms | Read p99, ms | Server CPU, us | Client CPU, us | Errors | Steal, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Merchant | First, interactive | 4,337, 3,914, 5,978 | 10,789, 11,698, 11,387 | 53, 26, 12 | 3,382, 3,235, 2,674 | 833, 829, 660 | 1,892, 2,566, 2,257 | 123, 168, 54 |
| | New, batch | 40,258, 52,250, 68,041 | 138, 93, 68 | 37, 22, 18 | 341, 275, 257 | 94, 88, 77 | 0 | 108, 87, 20 |
| Uniform | First, interactive | 26,648, 33,010, 40,306 | 172, 141, 113 | 61, 45, 41 | 533, 463, 433 | 150, 125, 119 | 0 | 116, 87, 29 |
| | New, batch | 64,562, 63,443, 69,870 | 82, 64, 55 | 21, 19, 18 | 258, 249, 246 | 79, 79, 77 | 0 | 43, 61, 25 |

The ratios of the medians are 12 and 2.0. The pairs give 9.3, 13 and 11, and 2.4, 1.9 and 1.7: the uniform ratio falls with the steal.

### A backup, a standby and a feed at 20,000 transfers/s
These runs followed the new version's above, and [continuous-backup.md](continuous-backup.md#three-pairs-of-runs-at-20000-transferss) has all of them. The lags meet their targets of 1 s for the feed and 10 s for the
others, and the servers' CPU time did not rise. In the first two pairs the p99 was 1.6 to 2 times as high with the three, but so was the steal (1.3 and 1.9 times), so only the third pair shows
that they leave the latency unchanged. Over 14 s of load, `perkv watch` used 5.8 to 6.6 s of CPU time, `perkv backup` 1.0 to 1.4 s and the applier 2.7 to 3.7 s.

## `0f2d385`
`0f2d385` ("new") and the release `a125263` alternated three times on an idle 32-core AMD EPYC machine, built without cgo. Each run has a new cluster,
a 6 s warm-up and 12 s of the wallet mix with merchant skew. Closed loops have 4,096 callers in all. Several client processes have 2 threads each. No run had an error or a wrong answer.
Each cell has the three runs in order. Steal is the CPU time that the host withheld from all vCPUs in the run's 30 s or so, set-up included.

| Workload | Version | Transfers/s | Transfer p99, ms | Read p99, ms | Server CPU, us | Client CPU, us | Steal, s | Ratio of the medians (target) |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 client, 3 stores, 1M wallets | Release | 61,883, 72,997, 73,919 | 107, 64, 62 | 21, 20, 19 | 288, 257, 260 | 82, 74, 76 | 21, 6, 2 | |
| | New | 67,763, 68,900, 69,249 | 57, 60, 56 | 20, 19, 20 | 276, 272, 271 | 93, 92, 91 | 2, 4, 0 | 0.94 (1.3) |
| 32 clients, 3 stores, 1M wallets | Release | 49,942, 53,776, 55,278 | 158, 132, 123 | 29, 27, 25 | 365, 346, 344 | 150, 138, 135 | 14, 12, 10 | |
| | New | 60,766, 60,714, 60,581 | 128, 124, 133 | 32, 30, 31 | 306, 306, 308 | 150, 143, 147 | 2, 10, 3 | 1.13 (1.4) |
| 8 clients, 24 stores, 4M wallets | Release | 29,120, 32,489, 31,602 | 170, 156, 161 | 62, 53, 54 | 806, 721, 741 | 103, 92, 94 | 20, 3, 4 | |
| | New | 47,338, 49,462, 51,061 | 113, 108, 100 | 40, 36, 35 | 435, 417, 408 | 133, 119, 117 | 3, 3, 1 | 1.57 (2) |
| 8 clients, 3 stores, 400 ranges, 4M wallets | Release | 51,689, 54,027, 52,725 | 207, 201, 209 | 26, 25, 25 | 422, 407, 417 | 93, 90, 93 | 7, 3, 2 | |
| | New | 63,112, 63,422, 63,560 | 123, 127, 127 | 24, 24, 23 | 327, 325, 328 | 104, 103, 105 | 4, 2, 0 | 1.20 (1.7) |

No target is met, and a single client is slower than in the release. The release's runs had more steal, which favors the new version.

### 30,000 transfers/s
An open loop from 8 clients, on 3 stores and a million wallets. The host withheld 6 to 27% of the CPU time, and the latency follows that share in both versions. So these runs
neither show nor refute the target, a p99 of 12 ms for transfers and 4 ms for reads. None had an error. The interactive API and a single payee were not measured.

| Version | Transfers/s | Transfer p99, ms | Read p99, ms | Server CPU, us | Client CPU, us | vCPUs' wait for the host, s |
| --- | --- | --- | --- | --- | --- | --- |
| Release | 30,647, 30,291, 29,548 | 321, 555, 746 | 100, 171, 193 | 478, 419, 388 | 165, 148, 146 | 93, 210, 250 |
| New | 29,462, 29,683, 30,002 | 1,629, 378, 43 | 471, 140, 18 | 362, 376, 511 | 174, 179, 221 | 272, 191, 60 |

### The CPU time of a single client
Three stores and one client on 8 cores of a busy machine: 500,000 wallets, 4,096 callers, 4 s of warm-up and 6 s, with the client under `perf record`.

| Version | Transfers/s | Server CPU, us | Client CPU, us |
| --- | --- | --- | --- |
| Release | 31,540, 33,019, 32,346 | 169, 163, 169 | 54, 52, 54 |
| `32609ad` | 26,208, 30,823, 27,984 | 161, 166, 177 | 57, 58, 63 |
| `c760670` | 31,997, 29,671, 24,933 | 151, 159, 173 | 69, 74, 79 |
| The same with `--slow-call-threshold 1m` | 30,946, 30,094 | 160, 159 | 70, 72 |
| The client of `32609ad` with the servers of `c760670` | 33,625, 31,868 | 156, 156 | 58, 60 |

The profiles spread the growth since `32609ad` over four overlapping parts, none of which was removed to confirm it:
- 4 us in package `batch` and its callees, probably because batches with a hot payee now take the client's fast path.
- 4 us in `startCall` and `finishCall`: clock reads, and the shared atomics of `Limiter.FinishCall` and `LoadMeter.RecordCall`.
- 3 us for the client's confirmation of its reads ([pacing](pacing.md#busy-clients-confirm-their-reads)).
- 2 to 3 us in the slow-call hooks. A higher threshold saves little.

On 3 stores that work saves no measurable server CPU time.

The manual used to give 64,514, 79,966 and 78,633 transfers/s for one client on 32 cores, at `d0aa8ed`.

## `c9f2010b` against `469ac2b4`

The command and the rows are those of [the manual](../docs/performance.md#throughput-and-latency).

Commit `c9f2010b`, built without cgo as the releases are, ran alternately with the release, without an error. Each set of all rows waited for the host for 4 to 10 s, and two of the release's for over 20 s.
No difference exceeds the spread of the release's runs.

| Load | This version | 469ac2b4 | Ratio of the medians |
| --- | --- | --- | --: |
| 3 stores, saturated, transfers/s | 81,921, 75,489, 77,964 | 67,454, 79,715, 75,320 | 1.04 |
| 32 client processes | 68,850, 66,891, 67,184 | 59,334, 66,291, 64,936 | 1.03 |
| 24 stores | 52,555, 53,353, 52,936 | 50,782, 52,588, 53,890 | 1.01 |
| 400 ranges | 74,602, 71,364, 73,739 | 69,316, 66,396, 72,459 | 1.06 |
| `--api interactive --skew uniform` | 72,013, 70,809, 72,254 | 70,422, 68,734, 71,482 | 1.02 |
| 30,000/s from 8 processes: transfer; read p99, ms | 11.9, 13.0, 12.2; 4.8, 4.9, 4.4 | 13.5, 14.4, 12.1; 5.9, 6.2, 4.6 | |
| 20,000/s with `--skew single`: transfer; read p99, ms | 9.0, 10.1, 9.5; 2.5, 2.7, 2.4 | 9.5, 10.4, 10.4; 2.9, 3.2, 2.5 | |

## `b6bfa07c` against `469ac2b4`

The command and the rows are those of [the manual](../docs/performance.md#throughput-and-latency).

Commit `b6bfa07c`, built without cgo as the releases are, ran alternately with the release on 32 AMD EPYC vCPUs, the release first. No run had an error or a wrong answer.
Steal is known only for each set of all rows, which took 204 to 209 s. Two of the release's sets had over 17 s and only one of this version's, which favors this version.
The ratios show no gain: each median of the rates and p99s lies within the spread of the release's runs, except the read p99 with `--skew single`.

| Load | This version | 469ac2b4 | Ratio of the medians |
| --- | --- | --- | --: |
| 3 stores, saturated, transfers/s | 32,758, 69,368, 75,899 | 56,198, 65,320, 75,397 | 1.06 |
| 32 client processes | 60,166, 55,171, 58,624 | 53,821, 53,944, 68,245 | 1.09 |
| 24 stores | 45,934, 45,824, 45,824 | 37,509, 39,452, 53,010 | 1.16 |
| 400 ranges | 64,545, 61,505, 65,390 | 56,668, 59,474, 71,016 | 1.09 |
| `--api interactive --skew uniform` | 61,658, 67,504, 67,509 | 60,798, 64,027, 69,000 | 1.05 |
| 30,000/s from 8 processes: transfer; read p99, ms | 13.4, 12.5, 14.6; 6.0, 5.4, 6.0 | 18.2, 20.2, 13.2; 9.9, 10.9, 5.3 | 0.74; 0.61 |
| 20,000/s with `--skew single`: transfer; read p99, ms | 10.8, 8.9, 12.2; 2.9, 2.5, 2.8 | 10.8, 10.6, 11.1; 3.1, 3.2, 3.0 | 1.00; 0.90 |
| Steal in each set, s | 5.5, 4.5, 25.1 | 35.9, 17.8, 4.7 | |

**This version's first saturated run reached less than half the rate of its other two, and the cause is unknown.** Its whole set had only 5.5 s of steal. No run of the release was like it,
and it was not profiled. [Twenty further runs](bugs/slow-mode.md) had no such rate. Its reads were slower and its median transfer faster:

| Saturated runs | Transfer p50; p99, ms | Read p50; p99, ms | Server CPU, us | Client CPU, us |
| --- | --- | --- | --- | --- |
| This version | 10.1, 26.9, 25.1; 105.5, 60.9, 58.8 | 23.7, 7.7, 6.8; 121.2, 19.2, 17.2 | 436, 287, 262 | 249, 88, 77 |
| 469ac2b4 | 34.0, 29.1, 25.7; 84.2, 65.2, 57.1 | 8.6, 8.0, 6.8; 28.4, 18.7, 16.2 | 344, 302, 262 | 100, 93, 76 |

At 30,000/s, both versions miss the read bound of 5 ms in every run. The medians of the closed loops are 6 to 13% below those of `c9f2010b` above, and the release's own are 9 to 25% below
its earlier ones, so the two sections do not compare `b6bfa07c` with `c9f2010b`.
