# The report of a recovery omitted keys that had lost a commit
- **Found:** by model-run testers on real processes, who compared the clients' record with the rows and the report. The audit had seen the fifth symptom, and its checker had been relaxed.
- **Cause:** the report copied the plan, which describes the sources before the rebuild, and nothing else.
- **Fix:** the report is [derived from the ranges](../recovery-report.md) after the rebuild.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| Up to 373 acknowledged batches were lost outside every span. | Their group's primary, a shared home, was in a rebuilt range. Any transaction with its primary there loses its other keys so. | Those keys are spans with `is_live`. | `TestKeyOfALiveRangeThatLosesACommitIsReported` |
| A second plan's report lacked 6 or 7 of 13 damaged keys. | Meta kept only two timestamps of the unfinished recovery, and lost those in its own recovery. | Each range's window names its epoch. Meta and its witnesses keep the first unreported one. | `TestReportListsTheSpansOfAnUnfinishedRecovery` |
| `complete_ts` was 0, and 137,290 transactions were unverified, although nothing was lost. | A survivor that could not register reported the state of its last flush. | The rebuild measures both bounds at the commit index. | `TestBoundsOfARestartedSurvivorCoverItsLog` |
| A cut list had only the earliest transactions, and no mark. | | It keeps [both ends](later-commits-displace-recovery-report.md), and sets `is_audit_truncated`. | `TestListBeyondItsLimitIsMarkedAndKeepsTheLatestTransactions` |
| A listed transaction lacked a committed key. | That key still had its lock. | Locks are resolved before the search. The audit requires every key again. | `TestReportListsACommittedKeyThatStillHadItsLock` |
| 64 `peer_lost` incidents left no entry for the recovery. | A full log dropped the newest incident. | It drops the least severe. | `TestSevereIncidentDisplacesALostPeerFromAFullLog` |

`TestReportCoversTheRecordOfTheClients` makes the whole comparison for random losses.

**Cost:** one more request to each range, a flag in rollback effects and records, and four fields in a rebuilt range's descriptor.

An unfinished recovery could also not be replaced: meta had removed its lost stores, and `plan` rejected their ids. It now accepts them, and `status` lists the recovery until it
has a report (`TestUnfinishedRecoveryIsAProblemUntilANewPlanReports`).
