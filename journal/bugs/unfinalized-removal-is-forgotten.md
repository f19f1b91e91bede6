# Before the finalization, a store that was being removed could rejoin

- **Found by:** reading, as the cost of [another fix](removal-gives-up-a-disk.md).
- **Symptom:** an empty directory took the address of a draining store. The original directory later joined under a new id, instead of exiting with code 3. Nothing was lost.
- **Cause:** the only command of 469ac2b4 that records a removal also declares a down store lost. The leader therefore only drained the store, and the replacement overwrote that phase.
- **Fix:** the leader proposes a tick that does not list the store as down, then that command, and then an ordinary tick, with no tick in between. Members of both releases reach the same state.
  If the leader fails in between, the next one counts the store as up for 3 s.
- **Rejected:** delaying the successor until the removal has ended, which can need that successor. A list in the leader's memory, which a failover loses.
- **Limit:** the first tick ends a `node declare-lost` of that store that arrives in the same instant. `status` then advises it again.
- **Test:** `TestRemovalBeforeTheFinalizationOutlastsAddressReuse` fails without the fix. `TestRemovalOfTheOnlyHolderOfACommitKeepsItsDisk` fails without the first tick.
- **Cost:** two more meta entries for each removal, until the finalization.
