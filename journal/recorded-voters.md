# Replaced voters must not return

## Problem

A restarted store reads its memberships from the disk that is under suspicion. The [direct fixes](changing-voters-and-restarts.md) each rebuilt a lost membership from some trace: a removed store,
a lost voter, a response without the group, a promotion in a log. [One loss](bugs/old-disks-on-former-voters.md) left no trace at all.

## The invariant

**A set of voters stops counting only after a quorum of it has recorded, outside their own disks, a log position that covers a membership with both that set and its successor.**

The leader of that membership appends an empty *barrier* entry, which reaches no log without the membership's commit index. Each voter that has the barrier saves its log position in meta, with its
fence record, and then responds. After a quorum has, the leader proposes the new voters alone. Every later quorum of the former voters then has a replica that finds its disk old, or one that
has the barrier, and so rejects every earlier term and every log without it. That is Raft's own argument, and needs no restart rule.

A disk that still takes part thus lists the current voters, alone or in a joint membership. `isSuspendedIn` decides each restart with the rules for fixed voters, on both halves. A replica that lags
further can only support a newer leader or candidate, which it queries first.

The voter records its position itself. If the leader did, the voter could restart on an old disk between its acknowledgement and that record, and pass the check.

## Options

Only the last was built.

| Option | Result |
| --- | --- |
| Meta records each set of voters before it is proposed, and a restart evaluates those sets | An old disk may lack the split that created the group, so the records need key spans. They need a rule for their deletion and for proposals that never commit, a new command and a gate, and each start would read them. Without the gate, an unfinalized cluster would keep every special case. |
| A restarted replica waits for a leader that was elected after its restart | It does not cover a restart of a majority, which this loss is. |
| Wait until heartbeats have recorded the positions | No new message, but up to 0.6 s for each move, and the gap between acknowledgement and record remains. |
| Make every change joint, with a barrier before its end | One rule. But the joint membership of four and five voters would tolerate only one old disk, where the range already lists five voters. |
| **That, except that four voters and a learner count as the joint membership of its promotion** | The barrier precedes the direct promotion of the fifth voter, so two old disks are tolerated from its proposal on. |

The barrier is not gated: the position travels in the existing fence update, and the request has one optional field. A voter of the previous release ignores it and counts, and a leader of that release
appends no barrier, so the invariant holds once every store has the new binary, finalized or not. Meta's own group is unchanged, since its witnesses save positions before it acknowledges anything.

## What it replaces

The first three rules apply only until `RecordedVoters` is active, and can be deleted once no supported release lacks the barrier. The other two are deleted. The first version deleted all five,
which [lost a commit in a mixed cluster](bugs/move-by-the-previous-release.md).

| Rule | Why it is not needed |
| --- | --- |
| Voters that include a removed store suspend a replica, which then queries its leader. Meta lists the removed stores for that. | Those voters have no quorum. |
| A lost voter counts as awaited while any peer is | The same |
| A voter whose response lacks the group counts as unknown. Meta members keep this rule. | The same. It [hung running voters](bugs/missed-split-blocks-an-election.md). |
| A start reads all logs for promotions, and requires the promoted learners of those and of the responses | The learner of four voters counts as a voter anyway. |
| An unapplied membership below five voters is ignored once all known voters have responded | Its new voter may already lead. The exception is gone, which adds a wait. |

The rules for forgotten splits, unanswered leaders, unapplied memberships and promises stay. They concern the current voters, or the interval before the barrier.

## What waits longer

| Fault | Before | Now |
| --- | --- | --- |
| Meta is down, or a quorum of the voters reaches it through no store, after a move has begun | The move finished | It stays joint until then. The range serves with a majority of both halves. |
| A crash of several voters during the joint membership, after which one stays down | Waited if it fell into one round trip | The same wait, but the interval includes a write to meta |
| All former voters restart with an unapplied joint membership, and the new voter stays down | Served | Waits for that store or its declaration |
| Two stores of four voters and a learner crash together, and one stays down | Served | Waits unless the learner has its replica and gives a promise. Three voters wait too. |
| An old disk from just before the end of a move | Often undetected, and caught up | Detected, so the store rejoins under a new id, as it did for a disk that was 1 s older |

In a finalized cluster, a disk that lists a removed store, or a lost voter of three, no longer waits for unrelated stores.

## Cost

Measured in virtual time on five stores with one range, a round trip of about 1 ms and syncs of 2 ms, over 15 seeds. The figures are the median and the maximum.

| Operation | d5e6506f | Now |
| --- | --- | --- |
| A replica move | 74 ms, 94 ms | 108 ms, 174 ms |
| Fence updates for that move | 0, 2 | 4, 6 |
| A restart of all stores after a power loss, until a commit | 448 ms, 486 ms | 434 ms, 499 ms |
| Fence updates for that restart | 14, 16 | 14, 15 |

A restart sends and reads nothing new, at any number of stores or ranges, and meta's state does not grow. Concurrent moves of a store share one update. Large clusters were not measured.

## What remains

- The invariant settles neither the wait of a [new voter](bugs/new-voter-awaits-a-stopped-store.md) for a store that has just stopped, nor that of a voter of five for [an absent one](bugs/absent-voter-of-five-stays-awaited.md).
- The guarantees still require that a lost node is stopped. [An unapplied promotion](bugs/lost-leader-beside-an-unapplied-promotion.md) and
  [a voter without a replica](bugs/lost-leader-sends-a-snapshot.md) are covered all the same.
