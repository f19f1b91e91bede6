# `init` failed on a lost connection

- **Found by:** the setup of a model-run load test, on a machine that was starved of CPU.
- **Symptom:** `perkv init` exited with "connection lost". A second run could then report that the cluster was already initialized.
- **Cause:** the command repeated only requests that had had no effect.
- **Fix:** it also repeats one with an unknown outcome. That is safe, because the first founder stores at most one genesis. The request has a random id, and the member remembers the genesis of its last attempt.
  A repetition succeeds only if the cluster has exactly that genesis. After a restart of that member, or a concurrent `init` at it, the cluster counts as already initialized.
- **Cost:** if the new cluster elects no leader, `init` waits for its `--timeout` instead of 30 s.
- **Tests:** `TestInitSucceedsAfterALostConnection`, `TestRepeatedInitDoesNotClaimTheClusterOfAnotherRequest`.
