# The repair of many damaged tables uses up a full disk (open)

- **Found by:** a model-run test on real processes, with disks of 400 MB that had 8 MB free, and a flipped bit in every table of one store.
- **Symptom:** after every row was deleted, that store had 0 bytes available and served nothing, in 2 of 6 runs. The other stores served, and
  freeing space repaired it. With up to six damaged tables, none of 8 runs failed.
- **Cause:** a repair writes the readable blocks into a new table, and keeps the original until every quarantined replica is replaced. The engine
  does not open while a repair is pending, so once one does not fit, no snapshot can arrive. Quarantined replicas also truncate no log.
- **No fix was tried.** Deleting the originals earlier would free the space, but they may be deleted only on proof that no range needs them, and a
  store without an engine has no such proof yet.
- **Cost:** none.
- **Test:** `TestRepairOfManyTablesFitsIntoTheReserve` is the expected failure.
