# Rolling upgrades: one cluster version, finalized in two steps

**Problem.** The step from 68fe341 to a125263 stopped every node and client, and converted the files for good when a node opened them. Most features add
commands or formats. The released binary cannot be changed, reports no version, drops unknown fields from meta's state when it applies an entry, and exits on an
unknown command. It must still be kept out, with a clear error, once the new formats are in use.

## What is negotiated

| Option | Result |
| --- | --- |
| Raise the wire version of the hello | Rejected. It also rejects released clients, and an old store would wait for meta for ever instead of exiting. |
| A set of features for each node | Not built. Every subset would need tests, and a release is upgraded as a whole. |
| Activate as soon as every node is new | Rejected. The operator could not try the release and return. |
| One replicated number, raised by a command | Chosen. A feature is one declaration that names its version. |

A store reports its version inside `StoreStatistics`. An old meta leader copies that message to the status with its unknown fields, so `upgrade status` works
under any leader and needs no new method. Versions are not replicated in the node records: an old member would have had to store them.

## The race with an old binary

| Option | Result |
| --- | --- |
| Check the nodes, then activate | A node that goes back after the check receives new commands. `TestNodeThatReturnsToTheOldBinaryDuringAFinalizationIsRejected` fails 10 of 10 runs. |
| Convert every directory, then commit | Not built. A failure in between leaves nodes that cannot go back in a cluster that was never finalized, and undoing their conversion needs proof that the commit will never happen. |
| Commit `required`, convert, commit `active` | Chosen. There is one point of no return. After it the node is rejected, never the finalization, and any leader completes the second step. |

The cost is that a node which stops between the steps holds back the features until it returns or is removed. The cluster serves meanwhile.

A registration is checked before its proposal and again after its application. Without the second check, an old store that registers just after the
first step is accepted (`TestOldStoreThatJoinsDuringAFinalizationIsRejected`, 10 of 10 runs).

Three existing checks of the old binary reject it:

| Its directory | Rejected by |
| --- | --- |
| Converted | The format version in `identity.json`, which is the required cluster version plus one |
| Unconverted or empty, store; empty, meta member | `CODE_INVALID_ARGUMENT` for its registration or heartbeat |
| Unconverted, meta member | The unknown command in its log, or else its own record in a probe's response |

The last is a workaround. An old member ignores failed probes, and could catch up from a snapshot, lose the version field and lead. It exits and prints the record's address if that is
not its own, so the response carries the message there. The old text goes on to suggest an empty directory, so the message says to ignore that.

**Wrong guess:** that a rejected binary changes no file. The test on real processes found two writes. A store saves meta's positions as a witness before it registers, and a
member on an earlier image retires its id before it asks to join. Both are in the old format and happen under any binary, so the test permits exactly those files. It also permits the files of a member
that returns in mid-finalization, which can run Raft in the old formats until it applies the first step.

## Old disks

A disk from before the finalization says that the cluster is not finalized. The identity file therefore records the version apart from meta's state, and a node takes
the maximum of everything that it hears: a store from its registration, before it opens its log, and a member from its probes, before it starts Raft. The leader replicates any higher version
that a store reports (`TestMetaRestoresTheVersionThatAStoreRecords`, which fails 3 of 3 runs without that). Receivers never test a gate, so an entry or snapshot may arrive before the news.

## Finding a missing gate

Running the old binary finds only what the workload reaches, and cannot run in virtual time. `releasecheck` instead decodes every simulated frame and data directory with a frozen
description of the release. With every gate forced open, 10 of 10 seeds fail. Its first version exempted the administrator's host, which also hid the only gated method of that time, so the same
experiment passed 10 of 10. It does not read the engine's tables: the test on real processes covers those, by returning a store to the old binary.

`TestRollingUpgradeUnderTheWalletMix` takes about 25 s on 4 cores, after it has built both binaries, and passed 20 of 20 runs with two at a time on 2 cores. It also passed once each with 64 KiB ranges, a GC retention of 3 s and every store returned to the
old binary, with 3 and with 5 replicas. Those settings are not in the test, because a busy machine could outlast such a retention.

## Advice for an incompatible member

A member with another wire version or TLS configuration failed its probes as an absent one does, so its peers advised `node declare-lost` for a valid disk. The status and the
health error now report the failed handshake (`TestAdviceForAMemberWithAnotherWireVersionKeepsItsDisk`, which fails without that).

## Review on real processes

A review that wrote none of this code ran both binaries under the release's wallet mix, and compared acknowledged rows and `range check` between the steps.
It found no lost row and no differing replica. Calls failed only while meta had no leader: with a single member, or with most nodes down.

| Schedule | Variants |
| --- | --- |
| Upgrade, return, upgrade again, finalize | Stores first, meta first, interleaved; 1, 3 and 5 members; 5 replicas; 12 stores in zones; TLS |
| All nodes at once, in both directions, without load | SIGTERM and SIGKILL; a store, or a store and a member, down; `declare-lost`; `cluster start` |
| A random binary at each restart, 4 runs of 5 minutes | 27 empty disks, 17 old disks and 31 restarts of all nodes, beside splits and GC; abandoned commits in two runs |
| SIGKILL of all nodes during `finalize`, then the old binary, then the new | With 0 to 3 of 6 directories converted |
| Old and new CLI, gateway and TiKV front end | On old, mixed and finalized clusters; commit tokens from each phase; backups restored in both directions |

| Defect | Test, which fails without the fix |
| --- | --- |
| Under an old leader, `settings set`, `node maintain` and `incident acknowledge` ran into their timeout and blamed the address. | `TestRollingUpgradeUnderTheWalletMix` |
| A `finalize` without a reply did not say that it may have begun. Old members then exit after a rollback. | `TestFinalizationWithALostReplyWarnsAgainstTheOldBinary` |
| The blocker for a store that was down and being removed advised its removal. | `TestBlockerOfADownNodeNamesTheNextStep` |

The manual's steps also omitted that a new gateway rejects the commits of unchanged callers.

Reading the test on real processes showed two possible spurious failures, neither of which was observed. A run of 1 s had to count a transfer, which a stall of that length prevents, so a run without
transfers is now repeated for up to 8 s; an error still fails at once. A move that balancing cancels used up its step's timeout, so each attempt has its own. The test then passed
16 of 16 runs, four at a time on 4 cores, with all its processes stopped for up to 3.5 s every few seconds.

The changes below keep every assertion. The two tests that finalize now overwrite and collect archived data only afterwards; the simulation covers both before a finalization.

## Changed tests

| Test | Change |
| --- | --- |
| Those that build a node's registration or heartbeat by hand | They send a version, since a new cluster rejects a request without one. |
| `TestOpenRefusesUnusableDirectory`, `TestOpenUpgradesFormatVersion1` | The first uses format 4, since 3 is now valid. The second still expects format 2. |
| `TestReleasedClusterHasACreationTimeBeforeItsFirstGCRound` | It allows 12 s for each node that the generator removed before its first commit. The bound for 68fe341 is unchanged. |
| `TestReleasedDataDirectoriesKeepRowsAndOutcomes`, `TestReleasedVersionsAreCollectedAfterTheRetention` | They also finalize, and run on both archives. |
| Simulation | Every fifth seed starts unfinalized. The other seeds draw what they drew before. |
