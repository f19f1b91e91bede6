# A TiKV client read an empty database at timestamp 0

- **Found by:** 2 of 36 runs of `TestTransfersKeepEveryPromiseUnderFaults` on a busy machine.
- **Symptom:** client-go's `Begin` returned the timestamp 0 without an error, and the front end answered that no key exists.
- **Cause:** the front end accepted 0. It never sends 0; the client makes it up, probably when the test's restart of the front end
  breaks its timestamp stream.
- **Fix:** reads and prewrites at 0 are refused.
- **Cost:** none.
- **Test:** `TestTimestampZeroIsRefused`.
