# Commits after an interrupted recovery displaced the damaged transactions from its report
- **Found:** by a model-run tester on real processes, as a regression of the [report's fixes](../recovery-report.md).
- **Symptom:** `apply` was interrupted during its search, the application committed 220,000 transactions, and the plan was repeated. None of 4,501 partial transfers was listed.
  `unconfirmed_transactions` had 100,000 that started after the rebuild.
- **Cause:** each repetition raises the fence, and the search took every transaction up to it. Unconfirmed ones ranked with incomplete ones, and a cut list kept only the latest.
- **Fix:** each window bounds its own transactions by its `rebuild_ts`, which is durable in the range. Incomplete transactions and live keys rank first. A cut list keeps both ends,
  because commits of live ranges during the outage would displace the partial transactions in the same way.
- **Not chosen:** keeping the fence of an epoch changes a command of meta, and does not help a second plan, which needs a new fence.
- **Tests:** `TestReportOmitsTransactionsThatStartedAfterTheRebuild`, `TestUnconfirmedTransactionsDoNotDisplaceAnIncompleteOneOrALiveKey`,
  `TestCommitsDuringAnOutageDoNotDisplaceTheEarliestTransactions`.
- **Cost:** none.
