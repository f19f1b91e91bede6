# A store that 68fe341 had removed rejoined after the upgrade

- **Found by:** a model-run test of the operator's procedures.
- **Symptom:** a store that was down at its removal came back under a new id.
- **Cause:** the old record has no `was_drained`, so the store counted as replaced.
- **Fix:** the removal of a replaced store now records `was_replaced`, with a new command. A record with neither flag is from the old format, and counts
  as replaced only if another store has registered at its address.
- **Missed at first:** a store that took the address after the upgrade made the old record ambiguous too. Meta now records the removal before that registration.
- **Open:** if 68fe341 itself gave the address to another store, its state is the same as after a replacement, so no rule is right for both. The removed store
  rejoins, empty, as the documents of 68fe341 say. Refusing both would stop a replaced store, which must rejoin. A replaced store whose successor has
  moved exits, and keeps its data. The changelog has the upgrade step (`TestRemovalUnderDataFormat1OutlastsAddressReuse` is an expected failure).
- **Cost:** one more meta command for each such address.
- **Test:** `TestStoreRemovedUnderDataFormat1RejoinsOnlyIfItWasReplaced`.
