# A quarantined replica with the longest log blocked every election

- **Found by:** a model-run test of the fix for [damaged tables](damaged-block-retires-store.md), on real processes.
- **Symptom:** B's disk is lost, C misses one entry, and A has a damaged table. The range never elected a leader.
- **Cause:** A refused its vote to the shorter log of C, could not campaign without a state machine, and took snapshots only from a leader.
- **Fix:** A answers the leader query of C with its commit index and log end. C then sends a snapshot of its applied state, which
  A takes only if its own log contains that entry. A applies the rest and campaigns.
- **Rejected:** a leader without a state machine does not know its voters.
- **Second fix:** A refuses a snapshot from before a split in its log, so a C that had missed the split could not help. C now first
  fetches A's committed entries. It takes A's term with them, and never makes its log less recent.
- **No fix is possible** if C has not reached the start of A's log. The writes in between were only on B's lost disk and in A's
  damaged tables, so an election could only lose them. That scenario was an expected failure; it now requires the range to stay unavailable.
- **Cost:** a new field in the first message of a snapshot, and two Raft message types.
- **Test:** `TestQuarantinedReplicaWithTheLongestLogIsElected`, `TestQuarantinedReplicaIsElectedDespiteALaggingPeer`,
  `TestRangeStaysUnavailableIfOnlyAQuarantinedTableHadACommit`.
