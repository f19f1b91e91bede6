# Commands on nodes omitted their effect, or ignored a maintenance

- **Found by:** a model-run tester, on real processes.
- **Symptom:** `node remove` drained the last store of a zone without a message. `range move` and `range transfer-leader` accepted a store in maintenance.
  `node maintain --end` printed the same after a success and for the wrong node. A permission error began with `method 85`.
- **Cause:** the commands did not use the status that they had fetched, and the error began with a number that no user knows.
- **Fix:** `node remove` prints the zone problems that it has caused. It does not reject the removal, because the last store of a lost zone must be removable.
  The two range commands reject such a target, `--end` says whether a maintenance has ended, and the error begins with the required role.
- **Cost:** one more status request in `node remove`.
- **Test:** `TestRemovalOfTheLastStoreOfAZonePrintsTheZoneProblem`, `TestStoreInMaintenanceIsNoTargetUntilItsEnd`.
