# A maintenance resumed when a store that was declared lost returned

- **Found by:** a model-run tester, on real processes.
- **Symptom:** after its return the store led nothing, and the alerts skipped it, for the rest of the TTL.
- **Cause:** the declaration only hid the maintenance while the store was lost.
- **Fix:** after the declaration, the leader ends the maintenance with the command of `node maintain --end`. If that fails, so does the request, which may be repeated.
- **Cost:** a second proposal, only for a store in maintenance.
- **Test:** `TestMaintenanceOfALostStoreDoesNotResumeAtItsReturn`.
