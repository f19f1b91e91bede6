# A reader took a collected commit for a rollback

- **Found by:** a model-run review; a model-run test then showed it on real processes, with a retention of 2 s.
- **Symptom:** a leader that was suspended during a read, for a whole round of GC, returned the old value of one key of
  a committed transaction.
- **Cause:** it still had a lock that its successor had committed, and the commit record at the primary was collected.
  Both look-ups of a read ignored `IsBelowSafePoint`, and took the missing record for "not committed".
- **Fix:** below the safe point a read passes a lock only by its removal, which a deposed leader cannot replicate. The
  early look-up uses `isInvisibleAt`. `requestStatus` turns an absent primary into a rollback, so that no caller sees an
  undecided status there.
- **Rejected:** only refusing to pass such a lock. By reading, the read would repeat the look-up without a pause until
  the TTL ends.
- **Cost:** one more status request for a lock that is older than the safe point and has no primary.
- **Test:** `TestReadPassesNoLockWhosePrimaryIsBelowTheSafePoint` builds the state that such a leader sees, for each
  look-up. Virtual time cannot suspend a leader.
