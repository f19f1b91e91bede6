# A repair or a removal filled the remaining disks

- **Found by:** a model-run test of the operator's procedures.
- **Symptom:** on four stores with 24% of their space free, the loss or the removal of one made every write fail with "disk full". Neither the
  repair nor the drain finished. A drain whose only target in the zone was down also waited without a reason in `status`.
- **Cause:** a store accepted replicas until it was full, which is when its ranges refuse writes. A removal counted stores, not bytes.
- **Fix:** a store reports the space below which it counts as low, twice its reserve. The planner and `range move` copy nothing into it. The planner
  counts the copies in flight, and those that the last heartbeat may not show. One estimate of the remaining moves refuses the removal of a live store,
  and names the blocking stores in `status`. Sizes are [those on disk](copy-size-uncompressed.md). A store deletes the data of a retired id by the same limit.
- **Cost:** a range stays under-replicated rather than take the last 10% of a disk, at most 2 GiB. The estimate ignores the layout and later writes, so
  an accepted drain can still wait for space. With 900 MiB of rows on four 1 GiB disks, where the removal and the repair used to finish, the removal
  is refused, and 6 of 64 ranges stay under-replicated.
- **Tests:** `TestCopiesLeaveSpaceForWrites`, `TestRemovalCountsCompressedSizes`, `TestMoveIntoTheReserveIsRefused`, `TestStatusExplainsADrainThatZonesBlock`.
