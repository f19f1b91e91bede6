# LoadRows skipped keys whose deletion had committed

- **Found by:** a model-run test of the client.
- **Symptom:** after 20,000 rows were loaded, deleted in one transaction and loaded again, about 70% were missing.
- **Cause:** the load judged a key by its versions before it looked at its lock, and a commit returns before its
  secondary locks are resolved.
- **Fix:** a lock that may commit at or before the snapshot is resolved before the versions count.
- **Cost:** such a load waits for the resolution. Not measured.
- **Test:** `TestLoadRowsResolvesLocksBeforeItSkipsOrWritesAKey`, `TestLoadRowsReloadsRowsRightAfterTheirDeletion`. With the
  bug put back, the simulation fails 6 of seeds 1 to 10. Its checker treats each loaded row as a transaction without a reported outcome;
  after a successful load, only a later delete explains an absent key.
