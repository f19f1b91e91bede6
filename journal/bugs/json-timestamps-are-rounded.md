# JSON output had timestamps that jq and JavaScript round

- **Found by:** a model-run test of the command line.
- **Symptom:** `get --at` with a `commit_ts` that jq had parsed missed the write in 14 of 20 tries.
- **Cause:** timestamps are near 2^59, where a float64 is a multiple of 64. The tests decoded the output into the Go
  types that had encoded it.
- **Fix:** `--json` and `/api/status` print timestamps as decimal strings, as the gateway does. The manifest of a backup
  keeps its number, since a change would raise the backup format; `restore --verify-only --json` prints that timestamp
  exactly.
- **Cost:** a program that decodes these fields as integers must decode strings.
- **Test:** `TestJSONOutputIsExactInFloat64` refuses any number from 2^53 in the output of the commands and the
  dashboard.
