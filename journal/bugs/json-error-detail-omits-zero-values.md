# The gateway's JSON errors omitted zero values

- **Found by:** a model-run test of the gateway.
- **Symptom:** JSON omitted `failedOperation.index` when it was 0.
- **Cause:** Connect prints the JSON of a detail with its own codec, which omits zero values.
- **Fix:** a wrapper makes Connect print them.
- **Cost:** none recorded.
- **Test:** `TestJSONErrorDetailHasZeroValues`.
