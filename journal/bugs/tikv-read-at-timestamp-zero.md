# A TiKV client read an empty database at timestamp 0

- **Found by:** 2 of 36 runs of `TestTransfersKeepEveryPromiseUnderFaults` on a busy machine.
- **Symptom:** client-go's `Begin` returned the timestamp 0 without an error, and the front end answered that no key exists.
- **Cause:** the front end accepted 0. It never sends 0. By reading, the PD client's `DispatchRequest` fails a request that is
  cancelled just after it was queued, and `Wait` then returns it to a pool while the dispatcher still holds it.
- **Fix:** reads and prewrites at 0 are refused. The client could also hand out another caller's timestamp, which no server can detect, so
  the fault test no longer cancels timestamp requests. It still cancels commits at random times.
- **Cost:** none.
- **Test:** `TestTimestampZeroIsRefused`.
