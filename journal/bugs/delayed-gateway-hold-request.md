# Open: a delayed request through the gateway undoes a later change of a hold

- **Found by:** the model-run tester of the [delayed deletion](delayed-gateway-deletion.md).
- **Symptom:** a `DeleteHold` timed out and was repeated, and a hold of the same name was created. The first request then arrived and deleted it, so a read at its time failed with `SNAPSHOT_TOO_OLD`.
  A delayed `CreateHold` can replace a later one in the same way. A name that is used once is not affected, and neither is the Go client.
- **Cause:** meta orders the changes of a hold by a timestamp, which the gateway fetches when the request arrives.
- **No fix keeps the documented callers.** The gateway receives `DeleteHold`, `CreateHold`, `DeleteHold` from this caller, and the same from one that means the last deletion. Only a value that the caller carries could tell them apart, and unlike a deletion
  of rows, these calls have no loop that carries one.

  | Option | Why not |
  | --- | --- |
  | A required timestamp in both requests | It breaks every caller, including those that use each name once and are safe. |
  | Rejecting a name that has been used | It breaks each caller that renews or moves its hold, and the repetition of a `CreateHold` for the present. Meta also remembers only 4,096 names. |
  | Deferring a deletion until the TTL | `DeleteHold` would succeed without its effect, and a delayed `CreateHold` would remain. |
  | Asking whether the caller still waits | A proxy answers for it, and HTTP/1.1 has no such message. |

  The loss is of history, and is reported: a read at the held time fails, and never returns other data.
- **Test:** `TestDelayedDeleteHoldKeepsALaterHoldOfThatName` is an expected failure.
