# A gateway's scan or deletion never passed millions of invisible rows

- **Found by:** a model-run tester, on real processes with default settings.
- **Symptom:** a report scanned a span at a held timestamp, after 8 million newer rows had been appended. Every `ScanPage` failed after 10 s without a `resume_key`, so each retry began again.
  `ScanRange` failed too, and so did `DeleteRange` with 6 million rows above its bound.
- **Cause:** a store ends a page after 16,384 invisible keys, but its resume key advanced only the coordinator's cursor. The gateway saw rows only, and a deletion reported nothing before it had
  1,024 keys. By reading, `perkv scan` and `perkv delete-range` had the same fault, because only a row or a transaction reset their timers.
- **Fix:** the client passes the resume key of each page to a `coordinator.ScanObserver`. A transaction first yields its buffered writes that precede that key, which a continuation would skip.
  After half of the timeout, both scans of the gateway end their message at that key. A step of a deletion reads at most 8 pages, deletes what it has found, and reports where it stopped.
- **Rejected:** only resetting the timer of `ScanRange`. The write deadline of an HTTP stream is renewed only by a message. Reporting progress only while a deletion has found no key fails for sparse rows.
- **Cost:** a page may be empty and have a `resume_key`, also in a call that would have completed in the second half of its timeout. The released docs already define the end by `resume_key` alone.
  A deletion of sparse rows takes one transaction for 8 pages. One of normal priority, as that of the TiKV front end, is no longer paced from its ninth page on.
- **Not changed:** the TiKV protocol has no resume key, and a short batch means the end of a region. Its scan keeps the limit of docs/tikv.md. Its `DeleteRange` has a timeout for each page, so only
  the caller's own timeout ends it, and a retry steps over the same invisible keys again.
- **Tests:** `TestScansPassInvisibleRowsThatOutlastTheTimeout`, `TestScansThatOutlastTheTimeoutShowEachBufferedWriteOnce`, `TestDeletionPassesInvisibleRowsThatOutlastTheTimeout` and
  `TestScanCommandPassesEmptyPagesThatOutlastTheTimeout`. Empty ranges with delayed replies stand for the pages of invisible keys.
