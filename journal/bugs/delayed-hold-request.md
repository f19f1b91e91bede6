# A delayed attempt undid a later change of a hold

- **Found by:** model-run tests of the client and of meta, with a proxy that delays open connections.
- **Symptom:** `DeleteHold` and then `CreateHold` both returned nil. The first attempt of the deletion arrived last and
  deleted the new hold, and GC passed its timestamp. A delayed creation likewise restored an older hold, or a deleted
  one.
- **Cause:** the client retries hold requests as idempotent, but they do not commute.
- **Fix:** each call, the updates of a client's own hold included, takes a timestamp that its retries repeat. The new
  meta command `change_hold` keeps the last one for each name, also after a deletion, and ignores earlier ones. It
  remembers 4,096 names; dropping the oldest raises a floor, below which a request is refused and a caller that still
  waits takes a new timestamp.
- **Limit:** a call that returned `ErrUnavailable` may still take effect, but never after a later call for that name has
  succeeded.
- **Cost:** one more round trip to the oracle for each hold call, a new meta command and new request fields.
- **Test:** `TestDelayedAttemptDoesNotUndoALaterHoldCall`, `TestDelayedHoldChangeHasNoEffectAfterItsSuccessorIsPruned`.
