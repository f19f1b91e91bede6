# A call waited for each store of a silent zone in turn

- **Found by:** a model-run test of the clients, on 36 real stores of which one zone was paused.
- **Symptom:** the first large commit of a new or idle client missed its deadline of 10 s, although every range had a majority. A full scan took
  7.5 s instead of 0.3 s.
- **Cause:** [lock memory](large-transactions-starve.md) is reserved store by store, and each silent one cost a timeout of 1 s. The scan called
  each cached leader, and asked the directory only after every replica of a range had failed.
- **Fix:** a commit first probes its stores in parallel, and skips those that fail. A silent store starts a look-up, which also names the leaders of the following ranges.
- **Result:** in one run, three such commits took 1.4 s, and three scans at most 0.9 s.
- **Failed attempts:** a look-up only after `CODE_NOT_SENT` missed established connections. One after every lost reply failed `TestOP6bTimeoutKeepsTheCache`.
- **Missed at first:** [reverse scans](reverse-scan-waits-for-each-silent-store.md).
- **Cost:** one more round trip before a transaction that reserves lock memory, and more look-ups during a failover, still one at a time for each client. Not measured.
- **Test:** `TestCallsAcrossASilentZoneWaitForItOnce`.
