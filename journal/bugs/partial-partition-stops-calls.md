# One lost link stopped calls for as long as it lasted

- **Found by:** a model-run test of histories under partitions. The client's variant was a documented limit.
- **Symptom:** with the link between two stores cut, batches across their ranges and reads of orphaned locks failed after 20 s. A
  client that could not reach one healthy leader failed on all of its ranges, or on everything if that was meta's leader.
- **Cause:** callers used only the direct connection, and the followers kept redirecting them to it.
- **Fix:** the transport sends the calls of a failed connection through a node that has named the target as its leader. The path is
  probed first, because followers also name a dead leader, and a forwarded call would wait for a second timeout.
- **Rejected without a run:** moving leaders away from one end of the link. Any client could then move leaders, and two clients with
  different lost links would have no solution.
- **Limit:** `perkv status` does not list the lost link. Only replicas of the range are tried as proxies.
- **Cost:** two new methods, and two atomic loads for each call; not measured. A forwarded call takes one more hop.
- **Test:** `TestClientReachesALeaderThroughAFollower`, `TestClientChangesItsProxyAfterASecondLinkFails`,
  `TestLostLinkBetweenTwoLeadersStopsNoBatchAndNoReader`, `TestProxyForwardsOnlyWhatTheCallerMayRequest`. The test that required the
  failure now cuts the client off from every replica.
