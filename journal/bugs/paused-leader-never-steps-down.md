# A paused leader never stepped down

- **Found:** by a model-run test on real processes.
- **Symptom:** a leader that was suspended while its range moved kept leading, and its replica blocked repairs.
- **Cause:** it counted reachable nodes, but their replicas were tombstones, which answer nothing.
- **Fix:** a follower stops counting after 3 s of unanswered heartbeats. Meta then tells the leaderless replica of its removal.
- **Cost:** a leader also steps down if the event loops of too many followers are blocked for 3 s.
- **Tests:** `TestPausedLeaderWhoseFollowersHaveMovedStepsDown`.
