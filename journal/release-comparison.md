# The wallet mix against the release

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

## 30,000 transfers/s
An open loop from 8 clients, on 3 stores and a million wallets. The host withheld 6 to 27% of the CPU time, and the latency follows that share in both versions. So these runs
neither show nor refute the target, a p99 of 12 ms for transfers and 4 ms for reads. None had an error. The interactive API and a single payee were not measured.

| Version | Transfers/s | Transfer p99, ms | Read p99, ms | Server CPU, us | Client CPU, us | vCPUs' wait for the host, s |
| --- | --- | --- | --- | --- | --- | --- |
| Release | 30,647, 30,291, 29,548 | 321, 555, 746 | 100, 171, 193 | 478, 419, 388 | 165, 148, 146 | 93, 210, 250 |
| New | 29,462, 29,683, 30,002 | 1,629, 378, 43 | 471, 140, 18 | 362, 376, 511 | 174, 179, 221 | 272, 191, 60 |

## The CPU time of a single client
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
