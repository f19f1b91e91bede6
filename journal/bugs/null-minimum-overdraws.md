# `"minimum": null` overdrew a wallet

- **Found by:** a model-run test of the gateway.
- **Symptom:** such a debit committed without a minimum. JavaScript prints `NaN` as `null`.
- **Cause:** the JSON mapping of protobuf takes `null` for an absent field.
- **Fix:** the gateway refuses it for this field, as it does a misspelt name.
- **Relative:** [a null `delta`](null-delta-commits-zero.md).
- **Cost:** a caller that writes `null` for "no minimum" must omit the field. Protobuf's own encoders do.
- **Test:** `TestJSONRefusesANullMinimum`.
