# A quarantined replica with the longest log blocked every election

- **Found by:** a model-run test of the fix for [damaged tables](bug-damaged-block-retires-store.md), on real processes.
- **Symptom:** B's disk is lost, C misses one entry, and A has a damaged table. The range never elected a leader.
- **Cause:** A refused its vote to the shorter log of C, could not campaign without a state machine, and took snapshots only from a leader.
- **Fix:** A answers the leader query of C with its commit index and log end. C then sends a snapshot of its applied state, which
  A takes only if its own log contains that entry. A applies the rest and campaigns.
- **Rejected:** a leader without a state machine does not know its voters.
- **Remaining:** C must have reached the start of A's log, and every committed split in it. Otherwise the range has lost two of
  three replicas, and stays unavailable. `TestQuarantinedReplicaIsElectedDespiteALaggingPeer` reports both as expected failures.
- **Cost:** a new field in the first message of a snapshot.
- **Test:** `TestQuarantinedReplicaWithTheLongestLogIsElected`.
