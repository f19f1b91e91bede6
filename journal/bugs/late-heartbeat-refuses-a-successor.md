# Open: a late heartbeat makes a store on an empty disk exit

- **Found by:** the audit at `85c0195`, with three replicas and `-seed 2380312761`.
- **Symptom:** a store was killed, and started 0.1 s later on an empty directory, just as the meta leader's links had failed. It exited with code 2:
  `store node_id=13 is running and advertises ...`. Its next start, on the intact directory, succeeded.
- **Cause:** `waitForDisplacedStores` takes any heartbeat that arrives over 200 ms after the registration for proof that the former store runs. A heartbeat
  that the network has delayed for longer breaks that rule. The logs do not show heartbeats, so the cause is inferred; one late heartbeat gives the same exit in the test.
- **Missed because:** the simulated network discards what a crashed node has in transit.
- **Fix:** none. Meta could require two heartbeats, of which the second acknowledges a reply that it sent after the registration. No data is at risk, and a restart registers the store.
- **Test:** `TestStoreOnAnEmptyDiskJoinsDespiteALateHeartbeatOfItsPredecessor` is an expected failure.
