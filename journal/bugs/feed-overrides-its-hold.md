# A feed's hold did not last as its last caller had asked

- **Found by:** model-run tests of the gateway, and of the manual's recipes, on real processes.
- **Symptom:** the hold of `WatchPage` expired at the sixth of 16 pages of one commit, although the calls were a second apart. Within 5 s of the last
  page, the gateway recreated a deleted hold, or cut one of 24 hours to 8 s. A Go feed did the same after a call in its loop body. The end-of-day
  recipe used one name for every day, so each hold released the previous one.
- **Cause:** a background goroutine renewed the hold, with a new request timestamp, which meta orders after the consumer's later calls. In the
  gateway it belonged to the parked feed, and knew nothing of the calls within one batch.
- **Fix:** each `WatchPage` sets the hold itself, renews it while it waits, and fails if it cannot. A parked feed never touches it. A Go feed
  fetches the request timestamps of its updates before it hands a batch to the consumer, so meta ignores them after any later call. The recipes put
  the date in the name. Skipping the update of a call that follows another closely was rejected: a deletion between the two would then win over the
  later call. An update that only requires the hold to exist would still shorten it.
- **Cost:** one command in meta for each `WatchPage` with a hold, which is at most 10 a second for a consumer without a backlog, and one timestamp
  request for each batch of a Go feed with a hold.
- **Test:** `TestHoldOfAFeedLastsAsItsLastCallerAsked`, `TestEachPageOfALargeCommitRenewsTheHold`, `TestWaitingCallRenewsItsHold`,
  `TestWatchDoesNotUndoALaterCallOnItsHold`, `TestEndOfDayRecipesNameEachDay`.
