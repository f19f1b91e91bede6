# A check of recovery and the change feed

A model that wrote neither feature used both from the docs alone, and then read the code. The run on real processes had TLS, five stores and five
replicas. Three stores were killed under 1,500 transfers/s and a running feed. `apply` was killed once, interrupted once and then repeated. The three
stores returned together and exited. Two meta disks were then destroyed and recovered. The balances at `complete_ts` had their initial sum before and after that.

| Finding | Fix | Test, and its failures without the fix |
| --- | --- | --- |
| A one-phase commit that was proposed over 1 s of timestamps after a later commit was lost below `complete_ts`. A step of the oracle's clock suffices. | The leader rejects it. | `TestCompleteTSCoversADelayedOnePhaseCommit`, 10 of 10 |
| One range without writes held `complete_ts` at its last commit, or at 0. | Idle marks | `TestCompleteTSFollowsRangesWithoutWrites`, 5 of 5 |
| The safe point stops during the outage. After one beyond the GC retention, it passed `complete_ts` before the documented hold could be set. | `apply` sets a hold first. | `TestWindowInDoubtOutlastsAnOutageBeyondTheRetention`, 5 of 5 |
| A feed continued past commits that it had delivered and the recovery had given up. | Rebuilt ranges reject it. | `TestFeedThatHasDeliveredALostCommitEnds`, 10 of 10 |
| A survivor that lost the witnesses during its start waited for meta with its files open, so `plan` could never inspect it. | An inspection makes it close them and register again. | `TestRangesAreRecoveredFromAStoreThatWasStarting`, 3 of 3 |
| Padded timestamps and store ids separated by spaces were rejected, and a printed command left its path unquoted. | Accepted, and quoted | `test/cli` |

## The bound on a one-phase commit

A two-phase commit has a lock in the log before its timestamp exists, so a prefix of the log bounds it. A one-phase commit has none. Either the later
commit waits for it, or it yields. Waiting would block the resolutions that run on a connection's reader, so it yields. The comparison and the proposal share a mutex,
which every other commit takes before its own proposal.

## Idle ranges

| Option | Verdict |
| --- | --- |
| The GC safe point as a lower bound | Unsound: it proves what the leaders had, and not what a follower has. |
| Log positions in the stores' heartbeats | Meta keeps them in memory, so a power loss of the whole site also loses the proof. |
| A timestamp in the range's log | Chosen. It needs no further argument, and survives restarts, splits and snapshots. |

In one run, three idle stores with 2,000 ranges used 1.12 CPU-seconds in 16 s without marks, and 1.74 with one every 4 s. At 2 minutes, that extrapolates to 2% more.
With one every 700 ms, 30 random recoveries and 20 simulation seeds passed.

## A feed's cursor

A cursor is only a timestamp, so one inside the window in doubt does not show whether it was read before the recovery. The stores therefore compare
the cursor and the time at which the feed has started. The window is in the range's descriptor, where it affects no other span and outlives meta. The price is that a feed
which replays the window from `complete_ts` cannot be resumed inside it.

## No finding

- The feed at the safe point has long values, deletes and previous values, beside both a full pass and the queue of version GC. It passes a lock whose primary is absent.
- The plan of `recover meta` lists the finalization of an upgrade among its losses. The `client` and `readonly` roles can neither plan nor apply.
- `TestRangeWaitsBesideOldDisksOnTwoCrashedStores` and `TestLostEntryBesideALostStoreBlocksItsRangeUntilARecovery` are accepted. Their predecessors
  were expected failures, so their only binding assertions were on the value after the disks had returned. Both keep that, and add the wait and the recovery.

## Limits of the random tests

- The random recoveries caught a `complete_ts` that was 2 s too high and ignored locks in 2 of 18 seeds.
- The simulation still misses a feed without leader confirmations. Consumers with clients of their own, whose routes stay at a deposed leader, caught it in 0 of 30 seeds,
  so that change was dropped. Only `TestWatchResolvesNothingOnALeaderThatIsCutOff` catches it.
