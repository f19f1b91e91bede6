# A client with a short deadline never connected beside a silent endpoint

- **Found by:** a model-run test of the gateway, with one of its two endpoints paused and deadlines of 1 s.
- **Symptom:** all 30 calls failed. 68fe341 does not have the bug.
- **Cause:** [the check for a foreign member](meta-directory-of-another-cluster.md) waited for the silent endpoint past the deadline.
- **Fix:** after half of the deadline, the answers so far decide.
- **Cost:** a client with a short deadline gives its other endpoints less time to outvote a foreign one.
- **Test:** `TestConnectSucceedsBesideSilentEndpointsWithinAShortDeadline`.
