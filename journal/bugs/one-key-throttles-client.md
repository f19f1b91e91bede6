# One hot key or one unavailable range throttled a whole client

- **Found by:** reading, and one failure of `TestOverloadedClientDelaysOnlyNewWork` in CI.
- **Symptom:** with 9,000 batches waiting for one locked key, a write to another key failed with `ErrOverloaded`. Under an active
  limit, calls that waited for a failed store delayed all other calls.
- **Cause:** the client took the full queue of one key for an overloaded store, and lowered its limit. Calls that only waited
  counted against that limit. The test failed because a refused call left the count before it joined the retry queue, and the
  controller gave its slot to new work in between.
- **Fix:** a full queue of batches or reservations sets `Error.is_queue_full`, which sets no limit and has its own retry budget. A
  call is excluded from the limit from its first failure other than overload. A refused call leaves the count under the queue's mutex.
- **Limit:** a call counts until its first attempt fails: up to 0.6 s on a silent store, and 2 s for a batch that waits for another range.
- **Cost:** one more atomic load for each call under a limit; not measured.
- **Test:** `TestFullQueueOfOneKeyDelaysNoOtherKey`, `TestCallsToAnUnavailableRangeDoNotFillTheLimit`,
  `TestRefusalFreesNoSlotForNewWork`.
