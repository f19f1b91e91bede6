# Partly open: `DeleteRange` from clients other than client-go

- **Found by:** a model's review of [the fix for abandoned calls](bug-abandoned-delete-range.md); tests then reproduced both cases.

## Fixed: no epoch

- **Symptom and cause:** such a request was bounded by its arrival, so a delayed one deleted rows that were written after its call.
- **Fix:** it is refused, and deletes nothing.
- **Cost:** a hand-built request needs a region look-up. Two unit tests that omitted the epoch now send one.
- **Test:** `TestDeleteRangeWithoutEpochDeletesNothing`.

## Open: a cached epoch

- **Symptom:** a call is refused, reloads its epoch and is abandoned. A row is written. Within 10 s, a second call for the same span
  sends that epoch, succeeds and keeps the row.
- **Cause:** the front end receives the same messages as for a retry of the first call, which may keep a concurrent row.
- **Why no answer is right:** the request identifies no call. Deleting the row loses data if the request is a delayed retry. Refusing it
  again is safe, but a span with steady writes is then refused without end (`TestDeleteRangeFinishesDuringSteadyWrites`).
- **Workaround:** look up the region at the start of each call, as client-go does.
- **Test:** `TestDeleteRangeWithTheEpochOfAnAbandonedCallDeletesEveryRow` is an expected failure.
