# A stop record became valid again after a recovery of meta

- **Found by:** a model-run review of `writer_nonce`, which asked what else can make two versions of a fence record equal.
- **Symptom:** a store on an old disk voted at once, and its range lost an acknowledged commit whose only other holder was down.
- **Cause:** a store never deletes its stop record, because an old image would still have it. Each start invalidates it by raising the version
  of the fence record. `perkv recover meta` deletes the fence records, so the versions began at 1 again. When the version of the last graceful stop
  recurred, which took only a few fences or restarts, that stop record proved the log complete.
- **Fix:** the first version of a meta epoch exceeds those of all earlier epochs. An absent record validates no stop record. A store with pending
  peers, which reads its record several times a second, writes it again if it is gone. It would otherwise have lost that list, and could
  have dereferenced the absent record during a graceful stop.
- **Test:** `TestStopRecordFromBeforeARecoveryOfMetaProvesNothing` read the overwritten value without the fix, and failed in 10 of 10 runs.
  `TestStopRecordCoversOnlyAnUnacknowledgedUpdateOfItsOwnProcess` covers the absent record.
  `TestStoreRecordsItsPendingPeersAgainAfterARecoveryOfMeta` fails in 10 of 10 runs without the rewrite.
- **A relative:** the recovery also took the lost stores from a surviving member that lagged. Two stores that had returned since were then excused as witnesses,
  so the oracle bound counted as proven without them, and restarted stores did not wait for them. Such a member's declarations are now dropped.
  `TestRebuildTrustsNoDeclarationOfAnOutdatedMember` fails without that.
