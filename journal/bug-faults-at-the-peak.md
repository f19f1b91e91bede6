# Open: a fault at the peak delays transfers beyond 2 s

- **Found by:** measurements on 60 stores ([scale.md](scale.md)), where a rolling restart also failed calls.
- **Repeated** on one machine of 32 vCPUs, with 5 stores of 2 processors and merchant skew, at 24,100 to 33,200 transfers/s. In three
  runs, the slowest transfer took 6.9, 5.0 and 2.9 s after SIGKILL, and 3.6, 2.0 and 3.4 s after a restart. No call failed. The host
  withheld much CPU time in the first run.
- **Below the peak,** five rolling restarts at 75% of it on 8 vCPUs failed no call, and none fell behind as one in [catch-up.md](catch-up.md) did. The
  slowest calls took 424 to 941 ms, so one run missed the 800 ms of `TestRollingRestartCausesNoClientError`.
- **Probable cause:** no capacity is left for the backlog of the failover, and one store fewer carries the load.
- **Fix:** not attempted.
- **Test:** `TestFaultsAtThePeakDelayNoCall` is an expected failure.
