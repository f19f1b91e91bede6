# A store that 68fe341 had removed rejoined after the upgrade

- **Found by:** a model-run test of the operator's procedures.
- **Symptom:** a store that was down at its removal came back under a new id.
- **Cause:** the old record has no `was_drained`, so the store counted as replaced.
- **Fix:** the removal of a replaced store now records `was_replaced`, with a new command. A record with neither flag is from the old format, and counts
  as replaced only if another store has registered at its address.
- **Limit:** the old format holds no more than that. A removed store whose address another store has had still rejoins, as an empty store. A replaced
  store whose successor has moved exits instead, and keeps its data. The changelog has the upgrade step.
- **Test:** `TestStoreRemovedUnderDataFormat1RejoinsOnlyIfItWasReplaced`.
