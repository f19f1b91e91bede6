# Commits that began during the outage of one range blocked keys of healthy ranges

- **Found by:** a model-run tester, on real processes with 5 stores.
- **Symptom:** a transfer began after its payee's range had lost its majority, and failed. Reads and writes of the payer, in a healthy range, then timed out until that outage ended. A native
  client did that for about a second after the fault if it was busy with other ranges. A TiKV client did it at any time.
- **Cause:** a secondary's lock was taken, or a commit sent, without evidence that the primary's range had a quorum. Only that range can then remove the lock.
  - A coordinator sent no probe while 8 one-phase commits were in progress in *any* range.
  - The TiKV front end prewrote all ranges in parallel. Unlike a native coordinator, it cannot roll a secondary back alone: another front end may have completed the same request.
- **Fix:** a probe is omitted only if the primary's own range has responded within the lock TTL. Without such a response, the front end has a quorum confirm that range before it locks
  a key in another. It also waits for ranges that are known to fail, as native commits do.
- **Rejected:** taking recent frames of the range's stores as evidence. That would save most probes in a large cluster, but misses a partition between stores.
- **Cost:** a busy client sends one status request for each commit to a range that it has not used within the lock TTL. That is rare with few ranges, and an estimated half of the commits with 48 clients on 60
  stores, which were not measured. A TiKV prewrite with keys outside the primary's range takes two more round trips in that case.
- **Tests:** `TestClientThatIsBusyInOtherRangesSendsNoCommitIntoAnOutage` and `TestExternalPrewriteLocksNoSecondaryDuringAnOutageOfItsPrimary`.
