# Open: a fault at the peak delays transfers beyond 2 s

- **Found by:** measurements on 60 stores ([scale.md](../scale.md)), where a rolling restart also failed calls.
- **Repeated** on one machine of 32 vCPUs, with 5 stores of 2 processors and merchant skew, at 24,100 to 33,200 transfers/s. In three
  runs, the slowest transfer took 6.9, 5.0 and 2.9 s after SIGKILL, and 3.6, 2.0 and 3.4 s after a restart. No call failed. The host
  withheld much CPU time in the first run.
- **Below the peak,** five rolling restarts at 75% of it on 8 vCPUs failed no call, and none fell behind as one in [catch-up.md](../catch-up.md) did. The
  slowest calls took 424 to 941 ms, so one run missed the 800 ms of `TestRollingRestartCausesNoClientError`.
- **Traced** with 5 stores on 5 vCPUs at 9,800 to 12,200 transfers/s. In eight runs with SIGKILL, the slowest transfer took 2.0 to 2.7 s, and after one
  restart 2.2 s. No call failed.

  | Part of a slow transfer | Time, s |
  | --- | --- |
  | Queueing at that rate before the fault (p99) | 0.2 to 0.7 |
  | The election, and the resolution of the attempt that the store had received | 0.9 to 1.6 |
  | The retry, behind the backlog | 0.2 to 0.6 |
  | In a few calls, a further attempt that waits for a reserved key | 1.0 |

- **Cause:** no capacity is left for the backlog. The test's rate also exceeds the capacity: it is the peak of 3,072 callers, but the open loop
  had at most a fifth of the rate in flight, here about 2,000, and smaller groups commit less. A run with no fault carried 93% of
  the rate, and its slowest transfer took 1.5 s after 15 s.
- **Changed test:** the open loop now has at least those 3,072 callers. That does not help: in three alternating runs with SIGKILL and 3 stores on 3 vCPUs of
  a busy machine, it carried 51 to 80% of the rate, and the client refused calls with `ErrOverloaded`. With the former count it carried 58 to 78% without an
  error, and the slowest transfer took 3.9 to 6.8 s.
- **Fixed meanwhile:** [reads that waited on a deposed leader](read-waits-on-deposed-leader.md). The transfers' delay is not fixed: it needs a
  shorter election timeout or spare capacity. Neither was tried.
- **Rolling restarts** at 4,000 transfers/s on those vCPUs failed no call in 14 runs. In two, the slowest transfer took 837 and 905 ms, for an
  unknown cause. At 75% of the peak, a store's restart took about 3 s, and the test's load ended before the last one.
- **Cost:** none. The traced runs had the reverted overlap homes, which some of the slowest transfers used.
- **Partly fixed** by [ordered backlogs and the detection of exited processes](../backlogs.md). At 80% of the peak, eight of nine kills delayed no transfer by 1.5 s, and none
  failed a call. In the ninth, of the oracle leader, the slowest took 2.11 s. That run's p99 was already 0.7 to 1 s before the kill.
- **Still open:** the rolling restart at 80% of the peak, where the slowest transfer takes about 0.7 s without any fault. Two runs took 1.2 and 2.5 s without an
  error, and in an earlier one the remaining stores were overloaded and calls failed. At 10,000 transfers/s, about half of the peak, three runs took 300, 235 and 154 ms.
- **Tests:** the delays in `TestFaultsAtThePeakDelayNoCall` and `TestRollingRestartAtThePeakDelaysNoCall` are expected failures. A failed call fails both.
- **Repeated** on 5 + 3 vCPUs: eight of nine kills stayed below 1.8 s. The ninth, of the oracle leader, took 2.11 s, and its p99 was 0.9 s before the kill. The rolling restart took 1.2 s on 400,000
  wallets. In virtual time, where CPUs never saturate, it delays no call by more than 0.1 s, so the handovers add no wait. On 20,000 wallets, 80% of the peak delayed a transfer by 0.9 s without any fault.
- **Traced at scale** in [failover-at-scale.md](../failover-at-scale.md), which removed four waits. The drain of the backlog remains, and was not measured again on one machine.
- **Traced with 48 clients** in [virtual time](../faults-in-virtual-time.md). The rolling restart's [uneven leaders](rolling-restart-overloads-one-store.md) are fixed, which leaves 0.7 to 0.9 s there.
  A paused zone still takes 4.4 to 5.2 s. `TestRejectedRetryPrecedesNewerCalls`, an expected failure, shows one of its causes.
