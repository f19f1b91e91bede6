# The status missed a meta member that took no entries

- **Found by:** a model-run test of the operator's tools on real processes.
- **Symptom:** one follower could open no connections, or lost large packets. `status` had no problem, so the operator could restart the
  other follower, which stopped all transactions. `node remove` of that healthy follower was accepted, and could not finish.
- **Cause:** a member counted as live if it answered a probe.
- **Fix:** the status and the check of a removal also use the leader's view of Raft: unreachable peers and stuck followers.
- **Remaining:** no metric or alert covers the state, and the member's own `/health` may be 200.
- **Test:** `TestMetaMemberThatTakesNoEntriesIsReported`.
