# Restarts beside changing voters

## Problem

The [restart rules](restart-rules.md) were checked for fixed voters. Model-run testers lost commits beside an [unapplied membership](bugs/unapplied-membership-loses-a-commit.md) and a
[removal](bugs/removal-gives-up-a-disk.md), and hung ranges beside [a drain](bugs/drain-onto-a-waiting-store.md) and [a missed move](bugs/unrelated-store-blocks-an-election.md). In each, a restarted store judged its
quorums by a membership that was not the current one. These fixes are direct: the store still learns its memberships from its disk and from responses.
[Recorded voters](recorded-voters.md) later removed the cause, and with it the rule for promoted learners below. Those for removed stores and lost former voters now apply only before a finalization.

## Options

The options that lost were rejected by reasoning, and not built.

| Question | Chosen | Rejected |
| --- | --- | --- |
| An unapplied change | Responses list it, and the restarted store decides | A voter with such a change gives no promise. That misses the loss among three voters, which involves no promise. Beside a lost voter, restarted voters would also wait for each other for good. |
| Which changes count | Those of the response that set the floor, and of the recovered log | Every later one too. A repair's own joint change would suspend the replica that it needs. |
| A removed store on an old disk | Those voters are outdated, so the replica waits for newer ones | A removal that waits while any store awaits its target. It covers no store that restarts later, and a dead store without replicas would need a declaration. |
| A lost voter that still runs | Promises, as for an awaited one | Refusing its messages. Stores that have not heard of the declaration would still follow it. |

The first rule for removed stores hung a replica whose running voters had all joined since its restart, because it queried none of them (`TestReplicaThatListsARemovedStoreQueriesANewerLeader`).
A suspended replica now queries its leader, even one that has joined since the restart, and resumes the queries of its voters at each election timeout.

## What waits longer

| Fault | Before | Now waits for |
| --- | --- | --- |
| `node remove` of an awaited store | Ended the wait | That store, or `declare-lost` |
| A store restarts and awaits a peer, while a voter is down and a change of the voters was in flight | Served if the old voters sufficed | That voter, the awaited peer, or a leader that the others elect |
| Stores crash during a change to or among five voters, and the promoted learner stays down | Served if the old voters sufficed | That learner or its declaration, or a leader that the stores which kept running elect |
| A store restarts and awaits a peer, and its disk lists a removed store | Voted at once | A response that names newer voters |
| A store awaits a peer or has lost one, and gets a vote request | Voted at once | One query of the candidate |
| A store restarts beside a lost voter of five that it needed | Served after every other voter had responded | Their promises too, which need direct links and cause one election |
| Several stores crash with a restarted one, and only its fellow voter is declared lost | Served | The other absent stores too, or their declaration. `status` names them. |
| A store restarts beside a lost voter of five in a cluster of version 1, at each later restart | Served | Every other voter, until the lost store returns or is removed |
| A drain whose target awaits a down voter | Took the range down | That voter's return or repair, while the range serves |

## Cost without those faults

Measured in virtual time on five stores with one range and a round trip of about 1 ms, over 61 seeds. The figures are the median and the maximum.

| Operation | Before | After |
| --- | --- | --- |
| A replica move | 54 ms, 129 ms | 49 ms, 129 ms |
| A follower's restart after a power loss, until it is healthy | 843 ms, 853 ms | 866 ms, 874 ms |
| A restart of all stores after a power loss, until a commit | 402 ms, 452 ms | 424 ms, 493 ms |

The 20 ms came with the repeated [probe for a clone](bugs/clone-retires-its-original.md); the restarts took 843 and 404 ms before it.

## What remains

- Among three or four voters, a lost store and an old disk are no minority, whether or not the store runs. Among five, the promises beside a lost voter ignore unapplied changes, and a voter
  that has no replica yet, because no return would end those waits. The guarantees therefore still require that a lost node is stopped.
- [Old disks on most of the former voters](bugs/old-disks-on-former-voters.md), or on two stores that both lacked the promotion of a fifth voter, still lost a commit. Both are fixed since.
