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
