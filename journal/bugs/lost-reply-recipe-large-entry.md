# The lost-reply recipe could not recognize a ledger entry above 1 KiB

- **Found by:** a model-run test of the gateway.
- **Symptom:** the repeat of a paid batch with an entry of 1,025 bytes had no value in `failed_operation`.
- **Cause:** the recipe compares that value, and the gateway omitted it to keep the gRPC trailer small.
- **Fix:** the value is sent whenever it fits the trailer (5 KiB with its key). Otherwise the recipe reads it with
  `GetValues`.
- **Cost:** none.
- **Test:** `TestRepeatedBatchRevealsEntryOfAnySize`.
