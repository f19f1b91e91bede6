# A snapshot of one half of a split deleted the last copy of the other
- **Found:** by a model-run tester on real processes, as a relative of the [excluded replica's deletion](../excluded-replicas.md).
- **Symptom:** a voter missed a split, the left half moved to a new store, and the other two voters were lost. The operator started the voter for `perkv recover`. The plan said
  `EMPTY` for the right half, and 0 of 20 rows remained.
- **Cause:** the new store's log lacked the split, so it sent a snapshot of the left half. Its installation deletes the whole span of the replaced replica.
- **Fix:** such a snapshot needs the proof of an excluded replica for the keys that it would delete. The check follows the resolution of the splits in the replica's own log,
  because the right half may need one of those for its quorum. The store reports a rejection to `recover plan`, which then takes the member as a source. The rebuild detaches its state
  machine, and keeps its log, term and vote, as a quarantine does.

| Option, of which only the last was built | Result |
| --- | --- |
| Keep the remainder as a replica of its own | It costs no availability, but needs a range id, a stored format and a feature gate in the installation of every snapshot. |
| Reject, and retire both halves | The left half has lost nothing, and may be serving. |
| Reject, and remove the member from the left half first | That half may have no quorum without it. |
| Reject, and use every lagging member as a source | One that is about to get the split from a log would lose the commits before that split. |
| **Reject, and detach a member that has rejected a snapshot** | Chosen. |

- **What failed:** the first version required a quorum of the other half. A tester deadlocked two halves of five replicas, each of which needed a store that waited for the other's quorum.
  While a snapshot waits, a newer replica on a running store is now proof enough (`TestHalvesOfFiveRegainAQuorumWithDifferentStoresThatMissedTheirSplit`).
- **Tests:** `TestSnapshotOfOneHalfKeepsTheLastCopyOfTheOther`. `TestBothHalvesRegainAQuorumWithAStoreThatMissedTheirSplit` and
  `TestRejectedSnapshotIsInstalledOnceTheOtherHalfHasAQuorum` guard against a deadlock.
- **Cost:** one confirmation for each range that has split off, before such a snapshot. While one of those ranges has no newer replica on a running store, or meta cannot locate it, the replica does not catch up. A range that
  needs it for its own majority then commits nothing, until a store returns or the recovery has run.
- **Not covered by a test:** the rebuild applies the member's uncommitted entries before it moves the data. If the engine flushes between the two steps and the store then crashes, the member
  restarts with their effects. Its snapshot replaces them, unless a leader with a longer log returns first and has replaced those entries.
