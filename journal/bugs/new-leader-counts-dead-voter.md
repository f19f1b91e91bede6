# A new leader counted a dead voter as live

- **Found:** by a model-run test of meta, and by reading for ranges.
- **Symptom:** the removal of a live voter was accepted, and left no quorum.
- **Cause:** a node counts as reachable for 0.8 s after its monitoring begins.
- **Fix:** a change waits for a quorum of initialized voters that have acknowledged an entry in this term and are not stalled.
- **Cost:** a change just after an election may wait for those acknowledgements.
- **Tests:** `TestNewLeaderDoesNotCountADeadVoterAsLive`.
