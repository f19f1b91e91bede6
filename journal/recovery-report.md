# A recovery report that covers every damaged key

**Problem.** Comparisons with the clients' record found damage outside the report: [late commits](bugs/paused-client-commits-half-a-transfer.md),
[six omissions](bugs/incomplete-recovery-report.md), and [failed transactions that took effect](bugs/recovery-commits-failed-transactions.md). The options below were judged by
reading; only the chosen ones were built.

**Rule.** First end every transaction that can still change the outcome. Then derive the report from durable records of the ranges, so that an interrupted `apply`, a
repetition and a second plan yield it too.

## The fence

| Where the timestamp lives | Result |
| --- | --- |
| A file on each survivor | The ranges move to new stores right after a recovery. |
| The oracle's bound, in the command that fences the stores | It is seconds ahead, so live ranges would reject every new transaction for that long. |
| A command in every range | Every range must be available before the rebuild, and some need the rebuild to get a quorum. |
| **Meta's state, beside the epochs** | Chosen. Registration, heartbeats and the witnesses' summary already carry those. |

An old meta member would drop the field, so a recovery needs cluster version 3, as it needed version 2 before. A recovery without the fence would be a second, weaker
code path. A rejected two-phase commit writes its rollback record, because a duplicate may reach a leader that has not learned the fence.

## Keys of live ranges

A lock in a live range is rolled back if its primary's commit record is lost. Rollback records name no primary, and the sweeper writes them before any search.

| Option | Result |
| --- | --- |
| Give each batch a home in a range that it writes | An ordinary transaction loses its secondaries in the same way. |
| List those locks before the rebuild | An interrupted `apply` loses the list. |
| Report every transaction with rollback records inside and outside the rebuilt spans | That includes each ordinary abort of the GC retention. |
| **Mark a rollback record that is written after the fence** | Chosen. The leader sets the flag in the log, so all replicas agree. Only transactions in flight are reported needlessly. |

The keys become spans, and no further list, so "keys outside `ranges` have lost nothing" holds without an exception. `apply` holds the current safe point until it has searched, because
such a transaction may have started before `complete_ts`.

## Unconfirmed commits

A descriptor travels in every route, so it cannot list the transactions above the commit index. It has their lowest commit timestamp, and the report lists each primary of the span from
there on. That is a superset.

## Checks

| Run | Result |
| --- | --- |
| `TestAuditFindsNoViolation` on 3 shared cores: three replicas, 10 minutes of faults, `-round-duration 40s -audit-recoveries -old-meta-majority -raised-replica-count 5`, seed 1689102019, without an upgrade | It passed. Of 5,880 writes around the recoveries, 53 were lost and 86 partial, all within the report. |
| `TestReportCoversTheRecordOfTheClients` and `TestRandomLossesOfStores`, seeds 7 to 126 | All passed. None had a failed write that took effect, and seeds 1 to 6 also pass without the fence, so only the scripted tests cover those two. |
