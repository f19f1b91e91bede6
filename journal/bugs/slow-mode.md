# A saturated client ran at half its rate

- **Found by:** a model-run tester, in one of 18 saturated runs on 3 stores and 32 cores.
- **Symptom:** 37,590 transfers/s instead of 74,000, for a whole run of 12 s. The client took 222 µs for a transfer instead of 76. Transfers were faster than usual, and reads three times slower.
- **Not reproduced.** 66 starts of a client with 4,096 callers, on six new clusters, showed no such run before the change below. On the five quiet hosts, all 55 were between 69,000 and 85,000
  transfers/s, measured for 0.4 s after 2.5 s. Switches then forced each suspected state, in six clusters:

  | Forced state | Thousand transfers/s | Client CPU, µs | After the switch was reset |
  | --- | --- | --- | --- |
  | The mutex of the timestamp batcher is held for 60 ms, to start a convoy | 49 to 75 | 73 to 89 | |
  | Oracle requests 16 ms apart | 40 to 44 | 75 to 79 | Normal within 0.3 s |
  | Only the fast path | 66 to 76 | 83 to 91 | Normal |
  | The client confirms its reads with the followers | 59 to 72 | 96 to 119 | Normal, but still 108 µs on the contended host |
  | The last two together | 49 to 75 | 94 to 157 | Normal, but still 120 µs on the contended host |

- **Probable cause:** only the last state approaches the symptom, and it could sustain itself. A client left the confirmation to the leader while 256 calls were pending at that leader. A client that
  is itself the bottleneck has its calls in its own run queues, so it selected the path that costs it a third more. Its batches then no longer reached the count from which they share homes.
- **Fix:** the leader also confirms while the client has 256 calls in flight for each store, wherever they wait. That count does not fall when the client slows down.
- **Result:** a client on 4 of 32 cores had confirmed 11 to 16% of its reads itself, and now confirms none. Its rate was 52,702, 62,040 and 59,711 against 49,178, 60,436 and 60,126.
  Whether the slow mode is gone is unknown. The slow runs of [other workloads](../side-workloads.md) had too few callers for this cause, and a machine with a load average of 50 or more.
- **Tests:** `TestLimiterIsBackloggedFromHundredsOfCallsForEachStore` and `TestPeerWithOneCallFollowsTheBacklogSignal`.

## A slow run after the fix

One of three saturated runs of `b6bfa07c`, which has the fix, reached 32,758 transfers/s with a client CPU time of 249 µs for a transfer. As in the first report, its median transfer was faster
and its median read three times slower ([all figures](../release-comparison.md#b6bfa07c-against-469ac2b4)). It was not profiled, and its cause is unknown.

To measure the frequency, `1fbf02a6` and the release `469ac2b4` each ran the load of [the manual's first row](../../docs/performance.md#throughput-and-latency) 20 times, each time on a new cluster.
The product code of `1fbf02a6` differs from that of `b6bfa07c` only in `internal/meta/witnesses.go`. Both were built without cgo and alternated in pairs of runs on one machine with 32 AMD EPYC vCPUs,
the release first. No run had an error. Steal is the sum over all vCPUs in `/proc/stat` for a whole run of 27 to 29 s, including its setup.

| Pair | `1fbf02a6`, transfers/s | Steal, s | `469ac2b4`, transfers/s | Steal, s |
| --- | --- | --- | --- | --- |
| 1 | 82,694, 82,755 | 0.50, 0.32 | 69,994, 81,188 | 1.25, 0.46 |
| 2 | 73,273, 75,772 | 12.07, 1.62 | 79,241, 78,405 | 1.02, 1.35 |
| 3 | 75,256, 79,166 | 5.04, 0.67 | 73,636, 75,968 | 4.60, 2.87 |
| 4 | 85,129, 85,222 | 0.21, 0.20 | 84,085, 82,248 | 0.14, 0.33 |
| 5 | 84,248, 84,935 | 0.11, 0.16 | 82,495, 86,986 | 0.48, 0.15 |
| 6 | 79,011, 79,792 | 0.89, 0.33 | 83,609, 81,289 | 0.23, 0.33 |
| 7 | 80,351, 78,343 | 0.49, 0.35 | 83,285, 83,243 | 0.17, 0.11 |
| 8 | 79,625, 80,670 | 0.47, 0.30 | 79,634, 80,889 | 0.27, 0.20 |
| 9 | 79,664, 79,920 | 0.48, 0.26 | 80,639, 82,308 | 0.19, 0.26 |
| 10 | 74,009, 74,455 | 2.96, 3.60 | 79,493, 79,095 | 0.16, 0.35 |

| Summary | `1fbf02a6` | `469ac2b4` |
| --- | --- | --- |
| Median, transfers/s | 79,728 | 81,039 |
| Runs within 15% of that median | 20 of 20 | 20 of 20 |
| Lowest rate, below that median | 8.1% | 13.6% |
| Client CPU for a transfer, µs | 70 to 80 | 67 to 75 |

Neither build had a slow run. That does not show that the slow mode is gone, or that it is equally frequent in both: if the runs are independent, 0 of 20 only bounds its probability below 14%, at 95% confidence.
