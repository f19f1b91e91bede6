# A backlogged disk served only callers that had left

- **Found by:** a model-run reading of the overload after a cold restart, confirmed in virtual time.
- **Symptom:** with uncached calls at three times the disk's rate and a timeout of 2 s, reads succeeded at 3% of the disk's rate, and batches at 22%.
- **Cause:** the shedder sees only Go's run queue. Reads were rejected from a fixed count of waiting block reads, which is many seconds of a slow disk, and batches never. A block read cannot be cancelled.
- **Fix:** the store estimates the wait from the queue's length and the recent read time. It rejects new work with an uncached key above 100 ms, or if the request has less time left than two reads take. Cached work continues.
- **What failed:** the limit of 100 ms alone gave 65% of the disk's rate for reads, because retries were admitted just before their deadlines. It gave 6% for batches, which fell back to their homes, where nothing was rejected.
- **Rejected:** feeding the disk's queue to the shedder, which would reject cached reads and writes too.
- **Cost:** one atomic load for a request, and two clock readings for a block read that has waited.
- **Test:** `TestOverloadedDiskServesCallersThatStillWait`, in which both kinds now get the disk's whole rate.
