# The repair of many damaged tables used up a full disk

- **Found by:** a model-run test on real processes, with disks of 400 MB that had 8 MB free, and a flipped bit in every table of one store.
- **Symptom:** after every row was deleted, that store had 0 bytes available and served nothing, in 2 of 6 runs. The other stores served, and
  freeing space repaired it. With up to six damaged tables, none of 8 runs failed.
- **Cause:** a repair writes the readable blocks into a new table, and kept the original until every quarantined replica was replaced. The engine
  does not open while a repair is pending, so once one did not fit, no snapshot could arrive.
- **Fix:** a full disk keeps only the damaged data blocks of the original, in `engine/repair/TABLE.blocks`. That needs no proof from the ranges: every
  other record has passed its checksum, and is in the synced table that replaces the original. A table of which nothing is salvaged is kept whole,
  which takes no further space.
- **Result:** on real processes, 82 to 90 repairs left at least 12 of 18 MiB, ballast included, and the store recovered in 3 of 3 runs. Without the fix,
  82 repairs left 2.8 MiB, and it then stopped serving.
- **Rejected:** deleting the originals early. A store without an engine has no proof that no range needs their damaged blocks.
- **Cost:** on a full disk, a bad sector is kept as zeros, so a recovery tool cannot read it again. Each repair still takes two small files.
  Originals from before the disk was full stay until the quarantine ends.
- **Tests:** `TestRepairOfManyTablesFitsIntoTheReserve`, which was the expected failure and now tells the engine that the disk is full, as a store
  does. `TestRepairOnAFullDiskKeepsEveryDamagedBlock`.
