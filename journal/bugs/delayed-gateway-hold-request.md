# Open: a delayed request through the gateway undoes a later change of a hold

- **Found by:** the model-run tester of the [delayed deletion](delayed-gateway-deletion.md).
- **Symptom:** a `DeleteHold` timed out and was repeated, and a hold of the same name was created. The first request then arrived and deleted it, so a read at its time failed with `SNAPSHOT_TOO_OLD`.
  A delayed `CreateHold` can replace a later one in the same way. A name that is used once is not affected, and neither is the Go client.
- **Cause:** meta orders the changes of a hold by a timestamp, which the gateway fetches when the request arrives.
- **Fix:** none yet. The delayed request equals a new one, so the caller must supply the timestamp. Unlike a deletion, these calls have no loop that could carry it: a required field would break every caller.
- **Test:** `TestDelayedDeleteHoldKeepsALaterHoldOfThatName` is an expected failure.
