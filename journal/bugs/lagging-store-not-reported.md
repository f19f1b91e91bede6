# `status` permitted the next stop while a returned store was far behind

- **Found by:** a model-run test of the operator's tools on real processes.
- **Symptom:** one of three stores was paused or cut off while 400 MiB were written. Within 1.5 s of its return, `status` and `/health` reported no
  problem. Stopping the next store, as documented, then stopped commits for 14 to 19 s over a link of 200 Mbit/s, in 3 of 3 runs.
- **Cause:** only a restart made a store count as catching up, and a follower that makes progress is not stuck.
- **Fix:** each second, leaders report the stores with a voter that lacks an entry applied at the previous sample. Meta lists such a store for three
  intervals and tells it so, which fails its health check. This also covers a link that is too slow for the writes. After the fix, every range committed
  0.4 s after the stop.
- **Rejected:** a check on the follower. It learns of its lag only from a leader's message, which can follow its first heartbeat to meta. Leaders
  report it while it is still away.
- **Cost:** one comparison for each follower and second, and two optional heartbeat fields. After an outage under writes, `status` and `/health`
  report a problem for up to 3 s longer. No election or placement uses the report. Throughput was not measured for this fix alone.
- **Test:** `TestStatusReportsAStoreThatIsFarBehindWithoutARestart`. Without the fix, each of its three cases had an outage of 12 s.
