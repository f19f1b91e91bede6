# A base spanned a recovery

- **Found by:** a model-run tester, on real processes.
- **Symptom:** a restore had 1 of 10 wallets, or a lost credit beside later commits, and exited 0.
- **Cause:** only the feed knew of recoveries. A base read rebuilt ranges at its old timestamp, or was finished while the log was still below the lost commits,
  from where the log then continued with the recovered history.
- **Fix:** every base and single backup reads an empty interval of one feed before and after its scan. A base gets its manifest only after the stored log has
  reached it. A finished base of the last release that is ahead of the log is checked whenever the feed starts. Reading the change showed a relative: a replaced
  uploader can store an object with lost commits late, so the chain omits each object that the others cover.
- **Test:** test/recovery/backup_bases_test.go, `TestChainOmitsAnObjectThatTheOthersCover`, `TestSeededDisasters`.
- **Cost:** a base ends up to a second later, or after the log's backlog. A single backup needs every range once more at its end: checking each range after its own
  scan would miss a lock that was rolled back because its primary was lost.
