# A full store refused snapshots that fitted

- **Found by:** a model-run test of a flipped bit on full disks, on real processes, and a model's reading of the admission of snapshots.
- **Symptoms and causes:**
  - A quarantined replica on a full disk was never repaired, and its store stayed full after every row was deleted. The store admitted only
    snapshots of ranges in its index, which omits quarantined replicas. Those apply no deletes, so nothing could free their space.
  - A full follower refused the snapshot of a compressible range for good, because it compared the uncompressed size with disk bytes.
- **Fix:** a quarantined span counts with its size in the tables, and is compacted after the installation. A snapshot is assumed to compress like the
  local replica. The estimate only avoids useless transfers: each write of a staged table checks the disk.
- **Cost:** reads of index blocks for each snapshot that a full store is offered; not measured. A snapshot that compresses worse than estimated
  [took the reserve](incompressible-snapshot-takes-the-reserve.md), which is fixed.
- **Tests:** `TestDeletesFreeAFullStoreWithAQuarantinedReplica`, `TestCriticalFollowerTakesASnapshotThatFitsOnlyCompressed`.
