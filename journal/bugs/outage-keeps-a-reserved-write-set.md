# An outage kept a reserved write set for 5 s

- **Found by:** a model-run review of [the fix for waiting transactions](waiting-transaction-stops-hot-key.md).
- **Symptom:** a large transaction or batch had reserved all of its keys after a conflict, and one of its ranges then lost its majority. A hot key among
  the others paused for 5 s.
- **Cause:** the attempt waited in a read, which has no outage timeout, until the lease of the reservations expired.
- **Fix:** the writer releases the reservations once its requests to one of their ranges have found no leader for 0.7 s. The attempt continues without them.
- **Limit:** a function that waits for a range outside its write set keeps them as any slow function does.
- **Cost:** such an attempt may conflict again. One look-up for each of its ranges every 100 ms.
- **Test:** `TestOutageReleasesAReservedWriteSet`.
