# Live settings and node maintenance

## Problem

The settings lived in `Genesis`. A store read them at its registration, and a client derived the interval of its automatic hold from
the GC retention once, when it connected. A planned restart of over a minute rebuilt every replica of the store.

## One command for both

A change carries a timestamp from the oracle, as a hold does, and meta keeps the last one for each setting and each node. A delayed
retry therefore cannot undo a later call, and a request names one setting, so it cannot undo another.

The checks need the leader's view of the stores, so the state machine cannot repeat them. Two calls of `node maintain` could each pass.

| Option | Result |
| --- | --- |
| A mutex from the check to the proposal | Not built. A proposal can apply after its call has timed out and released the mutex. |
| The command names the revision that was checked | Chosen. The loser gets a transient error, and its retry is checked again. |

Stores take the settings from each heartbeat response, which already carried them. Only a guard (`GetMinVoterCount`) and estimates
use that copy, so it needs no version. The quorum of the witnesses was derived from the replica count, and is a safety condition:
the committee now records its own.

## Lowering the GC retention

A client sets its hold after at most two intervals of an eighth of the retention, so after up to 60 s. The first idea was a grace
period after the change. It fails for the released client: it keeps its interval for good, so its later snapshots are exposed too.

| Option | Result |
| --- | --- |
| A permanent minimum of 2 minutes | Safe, but `settings set gc-retention 10s` would never do what it says. |
| A grace period of 2 minutes | Exposes a released client afterwards, and delays the change for everyone else. |
| Keep the minimum while a released client runs | Chosen. |

Every client asks the leader for the member list every 3 s. The current one marks that request, so an unmarked one reveals a released
client. Meta cannot tell when that client connected, and assumes the highest former retention. Without such a client the change applies
after 8 s. A released client that stays cut off from the leader for over 2 minutes can lose a snapshot just after it returns; the read
fails with `ErrSnapshotTooOld`.

Raising the retention had a trap too: the interval grows to 30 s while the last hold expires after 5 s. The client now updates its hold
as soon as the interval changes, and repeats a failed update within a second.

A program built with the release's client connected under 10 minutes of retention, which was then set to 2 s. It read two successive
snapshots for 70 s each without an error (one run, real processes).

## The replica count

The planner needed one change: a range with surplus voters drops those that are faulty or in maintenance, as well as those that are
down. In its model, going from 3 to 5 takes the minimum of 2 copies a range on 5 stores, and 2.7 to 2.9 on 14 to 40 stores, where the
layout changes. Going back takes 0, and 0.5 to 1.0.

Five replicas on stores in zones of sizes 3, 1 and 1 put a majority in one zone, which three replicas do not. That change is rejected.

Real processes, 5 stores and the client on 3 shared cores, 200,000 wallets in 20 ranges, 1,000 transfers/s, one run: 3 to 5 took 2.3 s
and 5 to 3 took 0.6 s. None of 59,986 transfers failed.

## Maintenance

Only meta knows of a maintenance. A status bit in the Raft heartbeats would also keep a stopping leader from selecting the node, but
adds a way to have no leader at all. Meta instead moves such a leadership away in its next round, if a healthy voter exists.

The first handover of the oracle was a plain transfer. In the run above it stopped all commits for 540 ms, because the successor waits
for the clock to pass the bound, which made it worse than a graceful restart. The leader now releases the bound first, as that restart
does. A stopped oracle cannot resume in its term, so the leader steps down if the transfer then fails.

## Tests

Each removal failed its test in 3 of 3 runs.

| Removed | Test |
| --- | --- |
| The minimum retention; the detection of a released client | `TestLowerRetentionWaitsForAClientOfThePreviousRelease` |
| The client's new interval | `TestOpenSnapshotSurvivesALowerAndAHigherRetention` |
| The settings in a store | `TestReplicaCountGoesFromThreeToFiveAndBackUnderLoad` |
| The size estimate of an idle range | `TestLowerRangeSizeSplitsAnIdleRangeAndLowerRepairDelayStartsARepair` |
| The choice of surplus voters | `TestLowerReplicaCountRemovesTheVotersThatAreDownOrInMaintenance` |
| The request timestamp | `TestConcurrentAndDelayedSettingChangesSurviveAPowerLoss` |
| The revision; the probe of a store that has just stopped | `TestMaintenanceThatWouldCostAMajorityIsRejected` |
| The release of the bound | `TestMaintenanceMovesTheOracle` |
| The step-down after a failed handover | `TestOracleServesAgainAfterAFailedHandover` |
| The delay of the repair | `TestStoreInMaintenanceLeadsNothingAndIsRepairedAfterTheTTL` |

The simulation changes the settings and maintains nodes under faults. It never lowers the replica count below the initial one, so its
damaged disks stay a minority. Its check that no range has too few voters compares with that count, and no longer with the setting.
With a planted bug, in which a change reverted the other settings, 3 of 30 seeds failed its comparison of the settings.

## Review

A model-run review changed the replica count on real processes between 3, 4 and 5, with kills of a store and of the meta leader during the changes, and restarted each node in maintenance.
The wallet mix at 200 transfers/s had no error and no violation in 170 s (one run). Growth from 1 to 2 to 3 replicas also completed. It found two defects:

- Maintenance checked only the majorities of ranges. With one range on nine stores it approved six, and their stop ended all timestamps, because five witnesses are a quorum
  (`TestTimestampsContinueWithoutEveryStoreThatMayStop`, 5 of 5 runs). The selection of witnesses now counts a store in maintenance as unhealthy, and the command waits for the new committee.
- `7d`, `48 h` and `48H` failed without naming the valid units. Every duration flag now accepts them. `1M` stays an error, because it may mean a month.

The simulation's check of too few voters equals the former one until a seed raises the count. After that, the former check would fail on every range that is still growing. The new one misses a
temporary fall from a raised count, but the final check of health uses the setting, and `TestReplicaCountGoesFromThreeToFiveAndBackUnderLoad` requires that the stores refuse such a fall.
