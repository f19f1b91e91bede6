# A reader aborted most commits of a writer with one slow link

- **Found by:** a model-run tester, on real processes.
- **Symptom:** a writer of two ranges has a delay of 40 ms each way to its primary key's leader, and another client reads its secondary key every 5 ms. 77 to 79 of 80
  commits failed with `ErrConflict`. `RunTransaction` lengthens the TTL of its retries; a caller of `BeginTransaction` cannot.
- **Cause:** only successful commits update the latency from which the lock TTL follows. The secondary's lock expires before the primary is sent, and the reader rolls the absent primary back.
- **Fix:** a reader never needed that rollback: an absent primary already proves a commit after the read. Readers and sweeps now leave a native lock without a primary alone until it is 1 s old.
  A writer of the secondary key aborted those commits in the same way. A commit that is rolled back after its TTL therefore starts an average for its primary's store, which lengthens the TTL up to fourfold each time.
- **Rejected:** sampling aborts into the client's one average. Its other stores' commits would outweigh them.
- **Cost:** a client that dies before it sends its primary leaves its locks for about 1.1 s instead of 0.4 s, unless a writer meets them. Each read of such a key costs one look-up meanwhile, and a change feed lags that long.
- **Tests:** `TestReaderAbortsFewCommitsOfAWriterWithASlowLink`, `TestWriterRollsBackFewCommitsOfAWriterWithASlowLink`.
