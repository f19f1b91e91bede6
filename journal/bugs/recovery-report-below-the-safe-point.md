# Open: a survivor older than the GC safe point leaves no consistent snapshot
- **Found:** by a model-run tester on real processes. The only survivor had been down for longer than the GC retention, while its range kept a majority.
- **Symptom:** both lists were empty and unmarked, and the reported `complete_ts` could not be read.
- **Cause:** the search and the hold silently began at the safe point, which had passed the survivor's last commit.
- **Fix of the report:** the search begins at `complete_ts`, and lists each transaction below the safe point that still has a version as unverified. `plan` warns before anything changes. The report
  has `complete_ts` 0 and `is_audit_truncated`, and the incident says so.
- **Second fix:** `ranges` still claimed that keys outside the rebuilt spans had lost nothing, although GC may have deleted the records that identify them, and the command exited 0. The report now has a span that
  covers every key, beside the keys that it knows, and the command exits 1 after it has printed the report.
- **Open:** only a backup has a consistent snapshot, and a partial transaction whose versions were overwritten is in no list. No recovery can restore those versions. Holding the safe point for every absent replica would stop GC for as long as any store is down, and also after its replacement.
  A disk that may be the last survivor can be arbitrarily old, so waiting for it costs unbounded space. No output of the command claims a complete time or list.
- **Tests:** `TestReportOfASurvivorBelowTheSafePointIsMarked`, `TestRecoveryWithoutASnapshotOrCompleteListsIsANegativeAnswer`, and the expected failure `TestSurvivorBelowTheSafePointLeavesAConsistentSnapshot`.
- **Cost:** the search tracks up to a million more transactions.
