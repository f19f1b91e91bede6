# A TiKV scan of an unavailable range blocked for 24 minutes

- **Found by:** a model-run test of the TiKV front end.
- **Symptom:** a scan of an unavailable range blocked for 24 minutes.
- **Cause:** every transient error was `ServerIsBusy`, which client-go hardly counts against its budget.
- **Fix:** only overload is `ServerIsBusy`, and a retry that times out fails.
- **Cost:** a call no longer outlasts an outage of twice `--timeout`.
- **Test:** `TestCallsOnAnUnavailableRangeFail`.
