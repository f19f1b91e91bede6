# A rolling restart left most leaders on one store

- **Found by:** [measurements](../overload-on-idle-cores.md#faults) at 80% of what two of three stores carry, and traced in [virtual time](../faults-in-virtual-time.md).
- **Symptom:** from the second store's stop on, transfers waited 2.5 to 4.0 s in the clients' queues, although one running store was mostly idle.
- **Cause:** the store that had just restarted led nothing yet.
  - The stopping store gave each peer half of its ranges, so one led three quarters of all.
  - Meta planned the same ranges' eviction, to the only store that it considered ready. Its requests followed the redirects, and took the ranges from the restarted store again. One store then led 93 of 100.
- **Fix:** a stopping store prefers the peer that leads the smaller share of their common ranges, unless one lags, lacks meta or has a full disk. An action of meta that only moves a leader ends once another store leads.
- **Cost:** a store that has just restarted may take all of a peer's leaders with cold caches. So may one that meta wants to lead nothing, as during a drain, until meta has moved them on.
- **Tests:** `TestResignationEqualizesTheLeadersOfThePeers` and `TestTransferEndsOnceAnotherStoreLeads`.
