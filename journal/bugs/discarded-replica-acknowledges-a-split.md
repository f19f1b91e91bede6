# A discarded replica acknowledged a split, and one lost store took the new range

- **Found by:** a model-run reading of [the discard](../discarded-replicas.md), and then a test in virtual time. It was not shown on real processes.
- **Symptom:** store A of three has discarded its replica, and its snapshot is still missing. C is down, and the leader B commits a split with A. C returns and takes a snapshot of the left range. If B failed
  before the right range's snapshot had arrived anywhere, no running store had its rows. With B's disk lost, committed rows were lost after one fault.
- **Cause:** C deletes the keys that have split off once another store has applied the split, because a majority has acknowledged that split and keeps its data. A quarantined replica acknowledged it without data.
  After a corrupt table that takes two faults, but a discard is no fault.
- **Fix:** a replica with a log and no state machine drops an append with an uncommitted split or membership change, until it has its snapshot. Both let other nodes delete data. Other entries stay in its log, which is not truncated.
- **The same mistake elsewhere:** the discard compared the checkpoint with the offered snapshot, so it could delete the data behind a split that was acknowledged after the proof and not yet applied. It now compares the end of the log.
  A leader proposes a membership change only with a quorum of initialized replicas, so that part of the rule closes only a race. Neither has a test of its own.
- **Rejected:** dropping every append. It is simpler, but a range whose snapshot does not fit would stop beside one absent store.
- **Cost:** a range that needs a quarantined replica for its quorum waits at a split or a membership change until that snapshot is installed. By reading, that snapshot is refused if a new leader's commit index is below the start of the
  replica's log. The range then waits for a third replica.
- **Test:** `TestDiscardedReplicaAcknowledgesNoSplit` fails without the fix: the key "z" has no replica.
