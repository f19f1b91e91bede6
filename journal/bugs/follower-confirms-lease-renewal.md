# A follower confirmed the renewal of a lease

- **Found by:** a model's reading of the fix for [large batches](large-batch-starves.md).
- **Symptom:** a follower answered a renewal with success, which reset the failure count of the caller's route. No effect on a call was
  measured.
- **Cause:** a renewal returned before the check of leadership.
- **Fix:** the store renews the lease and then checks that it leads the key's range.
- **Not a bug:** the same reading suspected that a hung attempt renews its lease without a bound. Renewals end after the attempt's TTL,
  which derives from the duration of the previous attempt, and the lease 5 s later: `TestHungLargeTransactionStopsRenewingItsLease`.
- **Cost:** one look-up for each renewal.
- **Test:** `TestOnlyTheLeaderConfirmsALeaseRenewal`.
