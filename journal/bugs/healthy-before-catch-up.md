# A restarted store was healthy before its snapshots

- **Found:** by a model-run test on real processes.
- **Symptom:** `/health` was 200 one second after a restart, so the documented upgrade caused an outage.
- **Cause:** lag was inferred from appends, and a follower that needs a snapshot gets none.
- **Fix:** a heartbeat carries the leader's commit index, and each local voter must have applied the first one of its term.
- **Cost:** a restarted store stays at 503 while one of its ranges has had no leader.
- **Tests:** `TestRestartedNodeHasNotCaughtUpBeforeItsSnapshot`, `TestRestartedNodeHasNotCaughtUpWithoutALeader`.
