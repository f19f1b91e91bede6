# A delayed request through the gateway undid a later change of a hold

- **Found by:** the model-run tester of the [delayed deletion](delayed-gateway-deletion.md).
- **Symptom:** a `DeleteHold` timed out and was repeated, and a hold of the same name was created. The first request then arrived and deleted it, so a read at its time failed with `SNAPSHOT_TOO_OLD`.
  A delayed `CreateHold` or `WatchPage` replaced a later hold. This entry first claimed that a name which is used once is safe. That was wrong: a copy of a `CreateHold` for the present moved the hold past the `read_ts` that its caller had received.
- **Cause:** meta orders the changes of a hold by a timestamp, which the gateway fetches when the request arrives.
- **Fix:** a call without a response may take effect at any time. So only a request of which another copy has been answered does harm, and meta has seen that copy. It keeps four values for each name, which bound the
  gateway's earlier requests. A creation within those bounds succeeds, but keeps the hold's earlier promises until their expiry. A second deletion of a recreated hold fails, unless it has a `request_ts` from after the hold's last change.
  Every other request has its full effect, so a caller that uses each name once, or moves a hold forward by timestamps, notices nothing.
- **Options:**

  | Option | Why not |
  | --- | --- |
  | A required timestamp in both requests | It breaks every caller. |
  | Rejecting each creation that may be a copy | It breaks renewals, and the repetition after a lost response. |
  | Returning the existing `read_ts` for a repeated hold of the present | A caller that moves its hold would read stale data. |
  | Keeping the earlier timestamp for as long as the hold is renewed | That caller would stop GC for ever. The hold therefore records each timestamp with its own expiry. |
  | Digests of the earlier requests | A feed sends ten distinct ones a second. |
  | Deferring a doubtful deletion until the TTL | `DeleteHold` would succeed without its effect. |

- **Still open:** a delayed creation brings a deleted hold back until its TTL, which loses nothing (`TestDelayedCreateHoldLeavesADeletedHoldAbsent`, an expected failure). The gateway receives the same three requests from a job that
  is run again for the same day, and must then hold (`TestRepeatedJobHoldsItsTimestampAgainAfterADeletion`). Only a required field could tell them apart, and wrongly holding costs space, while wrongly not holding fails a report.
- **No rule spares a caller that reuses a name without `request_ts`.** Its second night is `CreateHold`, `DeleteHold`, `CreateHold`, `DeleteHold`. So is a night in which the first deletion timed out, was repeated, and arrived late. The gateway
  sees neither the timeout nor a request that is still under way. Only an assumed bound on delays separates the two, and safety may not depend on a clock.
- **Cost:** a caller that deletes one name repeatedly must pass `request_ts`. One that keeps moving a hold to the present delays GC by up to twice its TTL.
  Meta forgets a name after changes of 4,096 others. The fix needs the finalization.
- **The TypeScript example** reused a name without `request_ts`, as a model-run tester noticed by reading. It now sends one, and its check releases one name twice.
- **Test:** `TestDelayedDeleteHoldKeepsALaterHoldOfThatName`, `TestDelayedCreateHoldNeitherMovesNorShortensALaterHold`, `TestDelayedWatchPageShortensNoLaterHold`, `TestRepeatedHoldOfThePresentKeepsEachTimeForItsTTLAndAdvances`.
