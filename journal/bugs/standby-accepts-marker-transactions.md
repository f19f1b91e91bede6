# A standby accepted any transaction that wrote its marker

- **Found by:** a model-run test of the command line.
- **Symptom:** with the applier stopped, `perkv revert '' ''` changed a standby's rows, up to the 1,000 keys of its first transaction. `perkv delete`
  removed the marker, after which the cluster could be neither written nor promoted. On a restored cluster, a revert to the safe point recreated the marker.
- **Cause:** a protected range took every prewrite whose primary key was the marker for one of the restore. The marker is in the change feed and sorts
  first, so a program that writes what the feed shows produces such a transaction.
- **Fix:** a prewrite has `is_restore`, as reads and loads do. A revert ignores the marker.
- **Test:** `TestStandbyRefusesEveryWriteUntilItIsPromoted` and `TestRevertDoesNotRecreateTheRestoreMarker`. Both fail without the fix.
