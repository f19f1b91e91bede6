# Unknown outcomes lengthened the timeout of the next attempt

- **Found by:** the work on [slow links](slow-link-repeats-requests.md).
- **Symptom:** a lost frame after a few failovers cost up to 80 s.
- **Cause:** every unknown outcome lengthened the next attempt's timeout.
- **Fix:** only a timeout does so.
- **Cost:** none recorded.
- **Test:** `TestSnapshotsAndInsertsStayCorrectDuringLoadsAndFaults` has its first deadline and memory limit again.
