# `"delta": null` committed a transfer of 0

- **Found by:** a model-run test of the fix for [a null minimum](null-minimum-overdraws.md).
- **Symptom:** a batch with such an amount was reported as committed, and changed no balance.
- **Cause:** the JSON mapping of protobuf takes `null` for an absent field, and the first fix covered only `minimum`.
- **Fix:** the gateway refuses `null` for both fields.
- **Cost:** a caller that means 0 must write it, or omit the field.
- **Test:** `TestJSONRefusesANullMinimum`.
