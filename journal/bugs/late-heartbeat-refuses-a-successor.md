# A late heartbeat made a store on an empty disk exit

- **Found by:** the audit at `85c0195`, with three replicas and `-seed 2380312761`.
- **Symptom:** a store was killed, and started 0.1 s later on an empty directory, just as the meta leader's links had failed. It exited with code 2:
  `store node_id=13 is running and advertises ...`. Its next start, on the intact directory, succeeded.
- **Cause:** `waitForDisplacedStores` took any heartbeat or registration that arrived over 200 ms after the request for proof that the former store runs. One
  that the network has delayed for longer breaks that rule. The logs do not show heartbeats, so the cause is inferred; one late heartbeat gave the same exit in the test.
- **Missed because:** the simulated network discards what a crashed node has in transit.
- **Fix:** it takes three, at different times and less than 3 s apart. A store has one such call in flight, and repeats it only after 3 s or more. A late one now only extends the wait.
- **Rejected:** a heartbeat that echoes a later response. That would be a proof, but a store of the previous release sends none, so the old rule would have stayed beside it. No data depends on this decision.
- **Test:** `TestStoreOnAnEmptyDiskJoinsDespiteALateHeartbeatOfItsPredecessor` was an expected failure.
- **Cost:** a store that advertises the address of a running one exits about 0.5 s later.
