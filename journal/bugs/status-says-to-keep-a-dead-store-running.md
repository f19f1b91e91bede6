# A blocked removal told the operator to keep a dead store running

- **Found by:** a model-run test of the operator's procedures.
- **Symptom:** `node remove --wait` and `status` printed "keep it running" for a store that was down.
- **Cause:** the two messages assumed a live store.
- **Fix:** they say "do not stop it".
- **Cost:** none.
- **Test:** `TestBlockedRemovalOfADownStoreSaysNotToStopIt`.
