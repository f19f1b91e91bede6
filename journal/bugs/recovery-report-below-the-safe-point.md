# A recovery reported no partial transaction while hundreds were partial
- **Found:** by a model-run tester on real processes. The only survivor had been down for longer than the GC retention, while its range kept a majority.
- **Symptom:** both lists were empty and unmarked, and the reported `complete_ts` could not be read.
- **Cause:** the search and the hold silently began at the safe point, which had passed the survivor's last commit.
- **Fix:** the search begins at `complete_ts`, and lists each transaction below the safe point that still has a version as unverified. `plan` warns before anything changes. The report
  has `complete_ts` 0 and `is_audit_truncated`, and the incident says so.
- **What no fix can remove:** the overwritten versions are gone. Holding the safe point for every absent replica would stop GC for as long as any store is down, and also after its replacement.
- **Test:** `TestReportOfASurvivorBelowTheSafePointIsMarked`.
- **Cost:** the search tracks up to a million more transactions.
