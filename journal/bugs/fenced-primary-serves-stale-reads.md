# A fenced primary served stale reads

- **Found by:** a model-run test of the operator's tools, on real processes.
- **Symptom:** 20 s after a commit on the promoted cluster, a gateway of a125263 on the fenced primary still returned the old balance with status 200. A
  current client did so for up to 3 s.
- **Cause:** the ranges enforced the fence only for writes. For reads it relied on the client, which learns of it from meta, if its version knows of fences.
- **Fix:** a fenced range rejects a get or a scan unless the request says that its caller accepts a fenced cluster, as the command line does. Withholding
  timestamps instead was rejected: stores relay them, open snapshots need none, and the `promote` of 469ac2b4 needs one after its fence.
- **Cost:** an optional field in both requests. The command line of 469ac2b4 cannot get or scan on a fenced cluster with upgraded stores.
- **Test:** `TestFencedRangesServeNoReadOfAnApplication`.
