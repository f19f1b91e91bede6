# A full store discards a lagging replica

A lagging replica on a full disk learns of deletes only from a snapshot, which needs space beside the old tables. If it did not fit, the [store stayed full](bugs/lagging-store-stays-full.md).
To keep stores out of that state, [one full disk stopped the writes](bugs/one-full-disk-stops-writes.md) of large ranges early.

| Option | Result |
| --- | --- |
| Remove the replica from the range, and let meta add one | Not built. Raft would make it safe, but with two voters the loss of one more store needs `perkv recover`, and meta plans no copy into twice the reserve. |
| Retire the whole store's id | Not built. It gives up every range's vote for one range. |
| Quarantine the replica, and delete its data | Chosen. The repair of damaged tables already has replicas that keep their log and vote without data, so neither Raft nor a format changes. |

After four consecutive snapshots that would free space and fit only without the replica, the store stops reporting checksums. It then needs equal checksums from a majority of the voters for each of the replica's keys,
stops gracefully, writes the quarantine mark and the deletion in one batch, and reopens.

- **Two stores at once.** That objection had kept the design unbuilt. Each store withholds its own checksums before it asks for the others', so at least one proof fails. A discarded replica has no checksum either.
- **Entries after the proof.** The discard is refused if the checkpoint is above the index of a snapshot that was offered before the proof. The log keeps all later entries.
- **A crash.** The proof is in memory, so a restart needs a new one.

Cost: the store reopens, which affects all its replicas for a moment. Until the snapshot arrives, the range has no third copy of its old rows. That copy lacked the newer commits, and could not have served.

Tests: `TestFullStoreDiscardsAReplicaOnlyAfterAProofAndKeepsItsVote`, `TestDiscardQuarantinesARangeUnlessItsCheckpointIsNewer`. Two concurrent discards have no test.

Still open, without a test: a lagging store just above its reserve accepts a snapshot that cannot fit, fails at the reserve, and repeats that every 4 s. Only offers on a full disk count, so it may never discard.
A model-run tester saw that in 2 of 3 runs on a disk of 400 MiB; the third discarded after 20 s. A transfer that fails for lack of space should count as an offer too.
