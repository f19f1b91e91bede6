# Two promotions fenced the primary although its commits could not follow

- **Found by:** a model-run tester who reviewed the checks of a promotion, on real processes.
- **Symptom:** `promote --source-endpoints` with the endpoints of an earlier drill fenced production, lacked a commit, and exited 0. With a stopped backup and an idle
  primary, it fenced the primary and then failed, so no cluster was writable.
- **Cause:** a cluster that was already promoted passed no check before the fence. The rehearsal took an interval without commits for a working backup.
- **Fix:** a late fence first proves that the source has no commit after the promotion. The rehearsal requires the standby to reach the primary's timestamp.
- **Test:** `TestClusterOfAnEarlierDrillDoesNotFenceASourceWithLaterCommits`, `TestIdleSourceIsNotFencedWithoutAWorkingBackupAndApplier`.
- **Cost:** the fence of a returning old primary with later commits needs `--no-wait`, because nothing tells it from a drill. After `recover meta` on the promoted cluster the
  timestamp is unknown, and the fence stays unchecked.
