# `init` accepted a range size of 256 bytes

- **Found by:** a model-run test of the operator's tools.
- **Symptom:** `init --range-size 256` meant 256 bytes, for good: 3,000 wallets gave 1,596 ranges.
- **Cause:** the range size had no minimum.
- **Fix:** a range has at least 1 KiB.
- **Cost:** none.
- **Test:** `TestMissingValueAndMissingUnitAreRefused`.
