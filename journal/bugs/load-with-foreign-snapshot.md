# LoadRows accepted a snapshot of another cluster

- **Found by:** a model's reading of the client.
- **Symptom:** the call used the snapshot's timestamp in its own cluster, where it has no meaning and no hold protects it.
- **Cause:** `LoadRows` checked only that `LoadOptions.Snapshot` was open.
- **Fix:** it compares the cluster ids, as `ResolveCommit` does for a token, and returns `ErrInvalidArgument`.
- **Cost:** none.
- **Test:** `TestLoadRowsRefusesASnapshotOfAnotherCluster`.
