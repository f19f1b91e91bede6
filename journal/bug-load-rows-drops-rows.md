# LoadRows skipped keys whose deletion had committed

- **Found by:** a model-run test of the client.
- **Symptom:** after 20,000 rows were loaded, deleted in one transaction and loaded again, about 70% were missing.
- **Cause:** the load judged a key by its versions before it looked at its lock, and a commit returns before its
  secondary locks are resolved.
- **Fix:** a lock that may commit at or before the snapshot is resolved before the versions count.
- **Cost:** such a load waits for the resolution. Not measured.
- **Test:** `TestLoadRowsResolvesLocksBeforeItSkipsOrWritesAKey`, `TestLoadRowsReloadsRowsRightAfterTheirDeletion`. The
  simulation has no loads yet.
