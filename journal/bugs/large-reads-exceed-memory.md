# Large reads exceeded a store's memory limit

- **Found by:** a model-run test in which 512 goroutines read one 4 MiB value from stores with 1 GiB.
- **Symptom:** 1.5 to 4 GiB were resident, and other transfers took up to 7.8 s.
- **Cause:** every handler copied its page, and only the finished reply was charged.
- **Fix:** a read may copy 32 KiB. If it needs more, it drops its page, waits for `transport.ReplyMemory` and starts again. It holds
  no memory while it waits, so waits cannot deadlock, and it returns a partial page instead of waiting for a lock with that memory.
  In one run, the three kinds of read peaked at 308 to 398 MiB, and transfers took at most 0.28 s.
- **Cost:** a larger page reads its first 32 KiB twice. One connection has at most 12 such reads in progress.
- **Test:** `TestConcurrentLargeReadsStayWithinTheMemoryLimit`.
