# A reopened store got no snapshot, because a dead connection was never replaced

- **Found by:** simulation seed 1132, once. About 200 further runs of that seed passed, and so did 386 short runs with only exhausted disks and kills.
- **Symptom:** the store's engine failed twice with ENOSPC, and the store reopened within its process. One of its ranges moved another replica
  meanwhile. For the next 93 s, without any fault, its health check reported replicas that catch up, and `status` counted its four ranges as
  under-replicated. No range was reported as unavailable, and commits continued.
- **Cause:** a lane that finds a server silent passes that failure to the other lanes, and a connected one verifies it with a ping. The next sweep took
  `hasReceived` for the answer, although that flag could date from bytes that had arrived after the previous sweep, such as a late pong or the reply to a canceled call.
  If the server had lost power, the `Peer` kept both the failure and the dead connection, and so never dialed. `CheckReachable` failed from then on. With a proxy,
  every call went there instead, and a proxy refuses snapshots. The released `a125263` has the same bug: both tests fail there.
- **Evidence for the seed:** the store had lost power 12 s before the full disk, while the links of the later sender were slow. That sender began to use a proxy for it 2 s after
  its return, citing the old silence. It lost two connections at each reopening, but had three at the end. It then got the moved replica, whose log began
  after the store's, so as its leader it had to send a snapshot. The run logged neither leaders nor failed snapshots, so this chain is inferred. The full disk only made the store lag.
- **Fix:** an answer stays due while the `Peer` has a failure, so the sweep pings until a byte arrives or it aborts the connection.
- **Wrong guesses:** a fence that one peer had not lifted (the log shows every peer reachable again), and a snapshot that the store rejected. 120 scripted runs with a
  move beside an exhausted or killed store passed. Counting the causes of failed snapshots in about 20 simulation runs showed `method 133 on lane 2 cannot be forwarded`, which led to the proxy.
- **Limit of the evidence:** the simulated network drops a ping to a host without power. A real kernel retransmits it, and gets a reset after the reboot, which
  probably ended the state. That was not measured.
- **Tests:** `TestLateReplyDoesNotKeepARestartedServerUnreachable` and `TestLateReplyDoesNotKeepRaftCallsOnAProxy`. Each fails in 100 of 100 runs without the fix, and passes in 100 of 100 with it.
