# Open: a reader aborts most commits of a writer with one slow link

- **Found by:** a model-run tester, on real processes.
- **Symptom:** a writer of two ranges has a delay of 40 ms each way to its primary key's leader, and another client reads its secondary key every 5 ms. 77 to 79 of 80
  commits failed with `ErrConflict`. `RunTransaction` lengthens the TTL of its retries; a caller of `BeginTransaction` cannot.
- **Cause:** only successful commits update the latency from which the lock TTL follows. The secondary's lock expires before the primary is sent, and the reader rolls the absent primary back.
- **Fix:** none yet. The estimate should also sample commits that were rolled back, and include the round trip to the primary's leader.
- **Test:** `TestReaderAbortsFewCommitsOfAWriterWithASlowLink` is an expected failure. Its control, without the reader, has no abort.
