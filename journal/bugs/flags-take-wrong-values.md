# A flag without a value took the next flag

- **Found by:** a model-run test of the operator's tools.
- **Symptom:** `backup --output $UNSET --json` wrote the backup to `./--json`.
- **Cause:** values may start with a hyphen, for the sake of keys and negative numbers.
- **Fix:** a path or list may not start with `--`.
- **Cost:** none.
- **Test:** `TestMissingValueAndMissingUnitAreRefused`.
