# A search over the product's restart code

## Problem

`test/restartmodel` has fixed voters and shares no code with the product, and the simulation seldom lines up the five or six steps of a loss. Neither found the losses and hangs beside
[changing voters](changing-voters-and-restarts.md). `test/restartsearch` runs whole clusters in virtual time; [docs/testing.md](../docs/internals/testing.md#the-restart-search) says how to use it.

## Design

| Question | Chosen | Rejected, by reasoning |
| --- | --- | --- |
| What runs | Whole clusters, at about 0.8 CPU s a seed, with a flat profile | Bare Raft hosts. They would need a copy of meta's fences, removals and declarations, where two of the losses were. |
| Exhaustive or random | Random schedules of one general shape | Enumeration. A seed does not fix the goroutine schedule, and a running cluster cannot be copied. |
| When a partition starts | Inside the network filter, at the n-th new entry or campaign of a change. Each outside voter then gets 0 to 2 more appends. | A random time. The window between an entry and its commit index is one round trip. |
| What shows a loss | The Raft messages: a later leader has another term at a committed index. Clients check their writes too. | Clients alone. Their commits often need meta, which the partition has cut off. |
| Faults in a seed | One episode | Several rounds. They save only the start, and the schedule would no longer be readable. |

The generator scripts no known bug, but it is no blind test: its author had read the tests of the recent losses and the reports of most older ones, and tuned its probabilities
for the second restart.

## Power

Each row is one run from seed 1, until the first failure. Seeds do not repeat exactly, so the counts are rough. "Removed" means that the named function of the fixed code returned a constant.

| Bug | Build | First failing seed |
| --- | --- | --- |
| [A removal gives up a disk](bugs/removal-gives-up-a-disk.md) | 469ac2b4 | 66; 18 of 397 seeds failed in the first version |
| [An unapplied membership](bugs/unapplied-membership-loses-a-commit.md) | `mayHaveNewerVoters` removed | 272; 297 in the first version |
| [A second restart before the finalization](bugs/second-restart-before-finalization.md) | `listPendingLostPeers` removed | 159, and 1,759 in an earlier version. Only every fourth seed, with five voters and no finalization, was run. |
| [A drain onto a waiting store](bugs/drain-onto-a-waiting-store.md) | 469ac2b4 | 11; 9 of 120 seeds |
| [A member awaits removed members](bugs/member-awaits-removed-members.md) | 469ac2b4 | 31; 4 of 120 seeds |
| [Old disks on former voters](bugs/old-disks-on-former-voters.md) | d5e6506f, with the kind `range-former-voters`, which was written for that family | 7; 8 of 40 seeds |
| [An old disk votes](bugs/old-store-disk-votes.md) | `isSuspendedIn` removed; `isBelowVoteFloor` removed | 1; 1 |
| [Two old disks of five vouch for each other](restart-rules.md) | `getProvisionalMask` removed | 7 |
| [A lost acknowledgement among five](bugs/lost-acknowledgement-among-five-voters.md) | `lacksPromises` removed | 27 |
| [An old meta disk votes](bugs/old-meta-disk-votes.md) | `isPeerDispensable` always true | 50 |

The suspension, the floors and the provisional ends needed no tuning. The last two rows did. A first version found the lost acknowledgement at seed 92, and later ones missed it in 441 seeds, until the delayed
voter was cut off from the old disk and the other voters got fewer appends. The meta bug was missed in 184 seeds while every witness was reachable.

### Missed

| Bug or removed rule | Seeds without it |
| --- | --- |
| [An unrelated store blocks an election](bugs/unrelated-store-blocks-an-election.md), on 469ac2b4 | 579. Two failures among them were not traced, and may be this bug; in one, every voter ran. |
| [An old disk follows a deposed leader](bugs/old-disk-follows-a-deposed-leader.md) | 156 |
| A learner that has forgotten its promotion | 198 |
| [A lost voter counts as known](bugs/lost-voter-counts-as-known.md) | 200. Other rules may cover that one line. |
| [The witnessed term skip of meta](bugs/forgotten-vote.md) | 200 |
| Four losses that a model-run review found at the same time: two at the promotion of a fifth voter, one beside a lost former voter, and one in a forgotten split | About 1,800, of which 1,120 followed a widening toward the last two |
| Its own find below, with the fix removed | 255 with five voters |

The rare losses thus need hundreds to thousands of seeds. A clean run of a few thousand is weak evidence, and does not replace a review.

## Finds

| Bug | State |
| --- | --- |
| [Two old disks that had both missed a move](bugs/outdated-peer-gives-a-promise.md) lost a commit | Fixed |
| [A move suspended a second restarted voter](bugs/promotion-suspends-a-restarted-voter.md) | Fixed |
| [One old witness confirmed two old meta members](bugs/old-witness-confirms-old-members.md), which lost a hold | Fixed without zones |
| [A missed split blocks an election](bugs/missed-split-blocks-an-election.md) | Fixed |
| [Voters miss a split and leave the left range](bugs/voter-misses-a-split-and-loses-its-parent.md) | Fixed |
| [A lost leader sends a snapshot](bugs/lost-leader-sends-a-snapshot.md), with a kind that was written for it | Fixed |
| [A restarted voter without a replica never votes](bugs/restarted-voter-without-a-replica-never-votes.md) | Fixed |
| [A new voter waits for a stopped store](bugs/new-voter-awaits-a-stopped-store.md) | Fixed |

About 7,900 schedules ran on 3 cores while the fixes landed. The last 1,100 found the old witness, so further runs may find more. 15 repeats of the 36 seeds of CI passed.
After the fixes for voters without a replica, 2,273 schedules passed in about 30 minutes on 3 shared cores, with no tolerated hang. 288 of them were six repeats of CI's seeds, and 228 had `-running-lost-stores`.

An hour of `-kinds all` on 66b744cb ran 11,648 schedules, at a low priority on 16 shared cores. It found no loss, and two failures of progress:

- `range-outage`, seed 100715: [a hang after a split](bugs/split-beside-a-stopped-store-that-awaited.md), which is open.
- `range-missed-split`, seed 101354, in 4 of 24 repetitions: with one witness emptied and another declared lost, two restarted members waited. `status` named the store and `perkv node declare-lost`, in words that the search's operator does not
  match. With an operator that does, 60 repetitions passed. That operator was not kept, because it would hide needless waits in other tests.

## Limits

- The first progress rule required a group to serve whenever its absent voters had stopped gracefully. That was too strong: a comparison that is still open may need another response from such a voter.
  The rule now needs a group that served at the stop.
- An unfinalized cluster rejects a change of the replica count, and runs no old binary here.
- A rollback goes to an image from before the change, at the partition, before a write or before a later start, and not to every sync. No disk is corrupt, no clock is wrong, and there are no zones.
- A lost store is stopped first, as the fault model requires. `-running-lost-stores` leaves it running; 700 range schedules passed that way.
- No removed rule has yet been caught by the probes for stale reads and attestations, because the monitor reports the loss first.
