# A full store discards a lagging replica

A lagging replica on a full disk learns of deletes only from a snapshot, which needs space beside the old tables. If it did not fit, the [store stayed full](bugs/lagging-store-stays-full.md).
To keep stores out of that state, [one full disk stopped the writes](bugs/one-full-disk-stops-writes.md) of large ranges early.

| Option | Result |
| --- | --- |
| Remove the replica from the range, and let meta add one | Not built. Raft would make it safe, but with two voters the loss of one more store needs `perkv recover`, and meta plans no copy into twice the reserve. |
| Retire the whole store's id | Not built. It gives up every range's vote for one range. |
| Quarantine the replica, and delete its data | Chosen. The repair of damaged tables already has replicas that keep their log and vote without data, so neither Raft nor a format changes. |

After four consecutive snapshots that fit only without the replica, the store stops reporting checksums. It then needs equal checksums from a majority of the voters for each of the replica's keys,
stops gracefully, writes the quarantine mark and the deletion in one batch, and reopens.

- **Two stores at once.** That objection had kept the design unbuilt. Each store withholds its own checksums before it asks for the others', so at least one proof fails. A discarded replica has no checksum either.
- **Entries after the proof.** The discard is refused if the log ends above the index of a snapshot that was offered before the proof. The log keeps all later entries.
  At first only the checkpoint was compared, and the replica [acknowledged splits](bugs/discarded-replica-acknowledges-a-split.md), which could lose a range.
- **A crash.** The proof is in memory, so a restart needs a new one.

Cost: the store reopens, which affects all its replicas for a moment. Until the snapshot arrives, the range has no third copy of its old rows. That copy lacked the newer commits, and could not have served.

Tests: `TestFullStoreDiscardsAReplicaOnlyAfterAProofAndKeepsItsVote`, `TestDiscardQuarantinesARangeUnlessItsCheckpointIsNewer`.
A [store just above its reserve](bugs/store-above-its-reserve-never-discards.md) discards too.

## Concurrent discards

A model-run review that had not written the design checked these cases. Only the split above lost data.

| Case | Why no commit is lost | Test |
| --- | --- | --- |
| Two of three at once | The later proof has only the leader's checksum. | `TestSecondFullStoreOfThreeKeepsItsReplica`, for the second after the first |
| Two of five, and two more stores fail | The later proof has the checksums of all three others. The survivor therefore has data from which both discarded logs continue. | `TestTwoDiscardsOfFiveLoseNoCommit` |
| The leader then returns on an old disk, beside a crashed follower | The lagging voter fetches the last commit from the discarded logs. | The same |
| The replica count falls to three | A change needs a quorum of initialized replicas among the new voters. | The same |

Every eleventh seed of the simulation (9, 20, ...) begins its faults when a first proof ends, and delays the snapshots. The default seeds include none, which keeps their workloads unchanged.
Starting the faults a fixed time after the deletes gave a discard in only 2 of 12 seeds, since a proof seldom succeeds among faults.
