# An overlap home spread one range's outage to healthy wallets

- **Found by:** two model-run tests of [the overlap home](batches-exhaust-the-wait-limit.md), which caused it, on real processes. It was never released.
- **Symptom:** one client ran overlapping batches on two sets of wallets with no common range. When the lower range lost its majority,
  payments and reads of the other set stopped too, for all clients, until the outage ended.
- **Cause:** a client had one overlap home, in the range of its lowest hot key. That home is the primary of its group's locks.
- **Fix:** overlap homes are removed. Keeping each in a range of its batch passed three reruns, but [caused timeouts](overlap-homes-in-many-ranges.md).
- **Cost:** the wait limit is an open bug again.
- **Test:** none, since the mechanism is gone.
