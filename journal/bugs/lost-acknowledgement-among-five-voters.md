# One old disk among five voters lost a commit

- **Found by:** a model-run review, and shown in virtual time.
- **Symptom:** B acknowledged a commit record to the leader A, lost that sync and restarted. C, D and E told B that they lacked the entry. A's
  delayed append then reached C, and A committed with B's lost acknowledgement. B, D and E elected a leader, which served the old value. Two stores
  exited when they met that leader.
- **Cause:** B read the log ends before anything stopped A from completing its quorum.
- **Fix:** the other voters sync B's skipped term before the response that sets its vote floor. [restart-rules.md](../restart-rules.md) has the design,
  the relatives and the cost.
- **Test:** `TestLeaderCountsNoAcknowledgementThatARestartedVoterHasLost`, which fails in 10 of 10 runs without the fix.
