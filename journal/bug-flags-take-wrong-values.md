# Two input errors on the command line were accepted

- **Found by:** a model-run test of the operator's tools.
- **Symptoms:** `backup --output $UNSET --json` wrote the backup to `./--json`. `init --range-size 256` meant 256 bytes, for good: 3,000
  wallets gave 1,596 ranges.
- **Causes:** values may start with a hyphen, for the sake of keys and negative numbers. The range size had no minimum.
- **Fix:** a path or list may not start with `--`, and a range has at least 1 KiB.
- **Cost:** none.
- **Test:** `TestMissingValueAndMissingUnitAreRefused`.
