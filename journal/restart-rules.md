# What a restarted voter must know before it counts

## Problem

The release let a restarted voter count once it and the voters that had not responded were no majority. With three voters that means
every response. With five it means three, and [one old disk lost a commit](bugs/lost-acknowledgement-among-five-voters.md): a response shows the past,
but an absent leader can still use a lost acknowledgement. The documents also promised to survive faulty disks on a minority, and nothing had checked
two of five.

## Rules

Each test failed in 10 of 10 runs with its rule removed.

| Rule | Loss without it | Found by | Test |
| --- | --- | --- | --- |
| Beside an absent voter, the others promise the skipped term, and their next log ends are the floors | The bug above | A review | `TestCommitWithALostAcknowledgementSurvivesAmongFiveVoters`, `…InAnUnflushedSplit` |
| A promise is synced first | The voter crashes, is fenced by the others, and follows the old leader | The first model | `TestPromiseCountsOnlyOnceItIsSynced` |
| A promise passes no fence | The fence's position predates the promise, so a second old disk goes unnoticed | Reasoning | `TestPromisePassesNoFence` |
| The highest reported term is adopted, also after every response | Three voters: a lost vote for a candidate without an entry of its term | The first model | `TestRestartedVoterAdoptsTheTermOfAPendingCandidate` |
| Its reporter stays pending until that term is synced | A second restart, behind a fence, forgets it | The model | The same |
| A learner may be a voter | It acknowledges for a deposed leader that counts it | Reasoning | `TestLearnerThatMayHaveForgottenItsPromotionSupportsNoLeader` |
| A suspended voter's response is provisional | Two old disks vouch for each other while the third holder is down | Reasoning | `TestTwoOldDisksWaitForTheAbsentHolders`, `TestTwoOldDisksAmongFiveReplicasLoseNoCommit` |
| A voter is in doubt while a required one awaits a voter | The leader and a follower have old disks, and the follower had fenced the holder | Reasoning | `TestOldDiskWaitsForTheHolderThatItsRolledBackLeaderAwaits` |
| A response includes its sender's floor | The same, and the holder has responded only to the leader | Reasoning | `TestOldDiskTakesTheFloorOfItsRolledBackLeader` |
| A provisional first response outdates the earlier ones | The leader commits after them, and then loses the entry too | The model | `TestResponseOfARestartedLeaderOutdatesTheEarlierOnes` |
| A response that omits a second-hand floor is provisional | The voter that reported the floor restarts, and neither knows it any longer nor waits for the holder | The model | `TestSecondRestartWaitsForTheHolderOfAFloorThatItHasPassedOn` |
| In a large group, a fenced voter's floor always binds | The floor lapsed once the doubt ended, while the leader relied on it | A test that failed in 1 of 150 runs | `TestFloorOfAFencedHolderOutlastsTheDoubt` |

Joint memberships apply each rule to both halves. A voter uses the newest membership that any response names. A group that a split creates after
the restart asks for its own promises, since the disk may have lost it, unless the split is from the skipped terms. Attestations for reads and timestamps pass the same check as appends. One by a
former process needs no rule: it was true when it was made. Relayed responses count as responses, but never as promises. An old disk that has
[forgotten that its group is large](bugs/old-disk-forgets-that-its-group-is-large.md) needs eight more rules, and a [lost voter](bugs/lost-voter-counts-as-known.md) ten. One more keeps an old disk from [following a deposed leader](bugs/old-disk-follows-a-deposed-leader.md).

## Options

| Option | Result |
| --- | --- |
| Wait for every required voter | Safe, but five replicas would tolerate no more than three after two crashes. |
| Announce the term in a Raft message, and count any response that shows it | The prototype. It passes the first test, but the term is not synced, and a node reads its log ends before its terms. |
| One call that syncs the term and returns the log ends | A node of the release would return ends that it read before the term. Two calls cost one more round trip, and work with both. |
| State the fault model as one old disk at a time | Keeps five replicas available after a power loss without one store. Rejected: that state looks exactly like two old disks beside the absent holder. |
| Report floors transitively | Two voters would keep each other's floor after its holder was declared lost. Only floors from a holder are reported. |

**Mixed clusters.** Nothing is gated, so an old disk cannot switch a rule off. A node of the release ignores the new fields. It learns the term from a Raft
message, which the restarted voter repeats, and its unsynced term counts. A rolling upgrade thus cannot deadlock, and the rules are complete once every node
has the new binary. On real processes, one new store resumed beside three stores of the release and a dead one, and then completed a quorum.

## Cost

Commits and reads send and sync nothing more. A restart beside an absent voter adds two round trips and one sync on each other voter, in one batch
for all groups. The election that the term skip already caused hides them.

The table has the virtual time from the start until the restarted node has applied a new entry of each of 20 groups. Links take 0.1 ms and syncs 2 ms.
Each figure is the range of 15 runs of the test cluster of `internal/multiraft`.

| Restart | Release | Now |
| --- | --- | --- |
| One of three voters | 21 to 23 ms | 21 to 23 ms |
| One of five | 23 ms | 23 ms |
| One of five, beside an absent one | 1,120 to 1,124 ms | 1,118 to 1,124 ms |
| All three, or all five | 333 ms | 333 ms |

The real cost is availability. If three of five replicas crash within a second and one stays down, the range now waits for it or for `node declare-lost`,
as a range of three does. A store that had failed earlier is fenced, and causes no wait.

## Wrong guesses

- Provisional responses first applied to every meta member. Six members then issued no timestamp after a power loss without one zone, or when a zone
  restarted 1 s after another was lost. A member whose disk the witnesses have confirmed now responds conclusively, and both cases served again.
  That [lost a hold](bugs/old-witness-confirms-old-members.md) beside old witnesses, so they wait once more.
- Polling for newer responses on meta members too let one skip from the other's skipped term, which `TestSyncedTermSkipExceedsTheTermOfALateAnswer` caught.
- The model first ended a voter's comparison when its suspension ended, and so missed the lapsing floor. It now has late responses.

## The model

`test/restartmodel` searches every interleaving of one entry, one rival election, crashes, graceful stops, old disks and fences. An old disk may precede the change that made its group large. Each of its first 24 rules has a
schedule of faults that loses a commit without the rule, and none with it. It is a separate description, so only the tests above tie it to the code.
Symmetry and the pruning of states that can reach no violation took four voters with two restarts and a fence from 924,000 states to 33,000.

| Voters | Crashes, stops, old disks, fences | States | Runs |
| --- | --- | --- | --- |
| 3 | 1, 1, 2, 2 | 157,223 | In CI |
| 4 | 1, 0, 1, 1 | 27,203 | In CI |
| 5 | 0, 0, 2, 0 | 104,855 | In CI |
| 6 | 0, 0, 1, 1 | 20,160 | In CI |
| 3 | 2, 1, 2, 2 | 793,992 | With `-exhaustive` |
| 5 | 1, 0, 1, 1 | 2,994,688 | With `-exhaustive` |
| 5 | 0, 0, 2, 1 | 2,918,412 | With `-exhaustive` |
| 6 | 0, 0, 2, 0 | 431,915 | With `-exhaustive` |
| 5, with old memberships | 0, 0, 2, 1 | 10,871,035 | With `-exhaustive` |
| 6, with old memberships | 0, 0, 2, 0 | 1,716,693 | With `-exhaustive` |

Five voters with two old disks and any further crash did not finish in 200 s. The three orders with two old followers and a crash of the
leader did, with 1.6 to 2.6 million states each and no violation. Adding a fence to one of them showed the need for the rule on second-hand floors.
With that rule, four such orders pass, with up to 3.3 million states. One of two orders with a follower's crash did not finish in 9 minutes. No schedule that was searched needs the rule that the promise of an old membership does not count. The model omits concurrent membership changes and two candidates in one term.

### Lost voters, lowered floors and stop records

A model with a lost voter keeps each comparison to its end, since a loss can suspend a voter again. It also repeats queries, lowers floors and lifts fences.

| Rules | Without each |
| --- | --- |
| Nine rules for lost voters | A commit is lost. The traces for the three that the second reading found match their tests. The rule on void responses needs `-exhaustive` and 1.8 million states. |
| A floor that the same process withdraws | No commit is lost, but a state is reachable from which two voters can never vote. |
| `writer_nonce`, in a model of one store's fence record | A valid stop record is rejected. |
| Its comparison, its absence in the first update of a start, and the versions of a meta epoch | An outdated stop record is accepted. |

With all rules, five voters with an old disk, a loss and a fence lost no commit, with or without old memberships (472,893 and 256,776 states), and neither did two old disks with
lowered floors (665,264). Only the second run preceded the lifting of a fence for a promise. An old disk, a loss and a graceful stop in any order did not finish in 50 s; one order
with a fence did. The model has no lagging holder with an old membership, so only a test covers the round for a group that is named later.

The model had made a response provisional beside any second-hand floor, which the code does only if that floor exceeds the reported end. It now follows the code.

`TestRandomRollbacks` runs the code itself through random starts, fences and partitions after a minority has lost a commit. 300 seeds passed with each of 3, 4,
5 and 6 voters. Without provisional responses, 20 of 50 seeds failed with five voters, and 3 with six.

## Changed tests

`TestForgottenVoteAmongFiveVotersElectsNoSecondLeader`, `TestPendingCandidateAmongFiveVotersSharesItsTermWithNoLeader` and
`TestPendingCandidateInSkippedTermsSharesItsTermWithNoLeader` restarted four of five voters, only to erase their record of the old disk's position, and demanded
a leader without the fifth. That is the state that must now wait. They erase the record directly, and keep their names and assertions. The third also isolates
its absent voter instead of crashing it, and drops promises, which would spread the term. It still fails in 10 of 10 runs without `syncSkippedTerms`.

## Independent review

A model-run review that wrote none of these rules read them, and ran schedules against them. It found no lost commit in a range.

| Schedule, with five replicas | Result |
| --- | --- |
| Two stores crash together, one returns, a third fails, and the range splits | **Fixed.** The new range waited for a promise of the third store, also on real processes. A split from the skipped terms is later than the restart, so nothing of its ranges can be lost. `TestRangesThatSplitBesideTwoAbsentStoresOfFiveServe` fails in 5 of 5 runs without that rule. |
| The same two crash, one returns, and later crashes with a third | [Open](bugs/absent-voter-of-five-stays-awaited.md): the range waits. |
| The same, with a rolling restart, a graceful stop of all four, or an empty disk on the absent store | Serves. |
| Two old disks beside the absent third holder, on real processes | Waits, and returns the commit once the holder runs. |
| A crash within 1.5 s of a change between 3 and 5 replicas | Commits within 2 s. |
| Within 2 s of such a change, one old disk, a partition and a crash of two to four stores | 40 seeds lost no commit. |

The three changed tests are as strict as before. Each of these removals fails the same ones in 10 of 10 runs, on a125263 and now: the term skip (both
`TestPendingCandidate…` tests), the skip and the reported terms (all three), and `syncSkippedTerms` (the third).

## The rules with all their cases

As of `66b744cb`. [The manual](../docs/internals/replication.md#restarts) has the model, and the files of `internal/multiraft` state the invariants of each case.

| State | Rule |
| --- | --- |
| The peer has not responded | A replica that could form a majority with the voters that have not responded, is suspended: it does not vote, campaign, acknowledge or attest. |
| That peer is a voter, but the others suffice | The replica raises its term by 2^20, and stays suspended until enough other voters have *promised* that term: they sync it, and then report their log ends again. The absent voter, which may still lead, can then complete no quorum with a lost acknowledgement or vote. A promise needs a direct link without a fence. A range that a later split creates needs none. |
| The peer has restarted too, in a group of five or more | Its disk may be old as well, so its response is provisional until its own comparison ends and it has every entry of which it has only been told, or the witnesses that could replace an absent member confirm a meta member's disk. Such voters count as unresponsive, as many as form a minority with the replica. The other voters are queried again. A peer whose disk lacks the group, or has it with fewer voters, or with older ones while it awaits a store, gives no promise that counts, and reports its comparison with the voters that other responses or fences name. |
| The peer has restarted too, and awaits a voter that the replica does not | It may have led, so the replica counts that voter as unresponsive as well. That ends once the peer's record in meta says that it had fenced that voter and caught up in the group before its last crash. |
| The peer is lost, in a group of five or more | It counts as unresponsive, but is not awaited. If its response was needed, every other voter is queried again instead, even across a fence, and gives a promise, since the peer may still run. A voter without a replica creates an empty one for that. A candidate whose voters the disk lacks is queried before it gets a vote, even one that was lost itself. The store's record in meta keeps that loss across restarts. |
| A leader has not responded | While a store awaits any peer, or after the loss of such a peer, it follows and attests a leader only after that leader has responded, which names its voters. That holds for a candidate too. |
| A candidate has newer voters | The replica votes once a response has named them, unless they would suspend it. A voter that lags behind the replica's membership is queried for that group. |
| A log has a membership change that is not applied | Another voter may have applied it. While the store awaits any peer, the replica is suspended if the new voters include an awaited one, or a majority that has not responded. |
| The group has four voters and a learner | The learner may have become the fifth voter, so every rule applies to the four and to the five. |
| The disk lists voters that have been replaced | They have no quorum: a majority of them [has recorded](../docs/internals/replication.md#moving-a-replica) the change, so its old disks are detected. After a restart that precedes the finalization of an upgrade, a store that awaits any peer also suspends a replica whose voters include a removed store, and counts a voter as unresponsive if it is lost or responds that it no longer has the range. |
| The peer's term is higher | The replica adopts that term, and votes only in later ones. |
| The replica is a learner | It may have lost its promotion. It follows a leader only after that node has responded, and is suspended like a voter if a response lists it as one. |
| The peer's log is ahead | Until it has caught up, the replica votes only for logs as recent, and follows no leader of an earlier term. |
| A leader contradicts a committed entry | A store exits and keeps its id and data. This needs the loss of a majority, or a wrong `node declare-lost`. A meta member saves its bounds, ids and holds for the leader to merge, and takes the leader's snapshot. A stopped store or a difference is an [incident](../docs/operations.md#incidents). |
