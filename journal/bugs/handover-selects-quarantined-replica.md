# A leader selected a quarantined successor for ever

- **Found by:** a model-run test of real processes, with a flipped bit on a nearly full follower and a leader that was cut off from meta.
- **Symptom:** the range committed nothing for 20 s, although its other follower was intact and connected.
- **Cause:** a quarantined replica acknowledges every append, so it ranked as high as the intact one. The transfer refused it, and each retry
  selected it again. Handovers for a slow disk and for a graceful stop use the same selection.
- **Fix:** a replica without a state machine is no successor.
- **Cost:** none.
- **Test:** `TestLeaderHandsOverToAReplicaWithAStateMachine`.
