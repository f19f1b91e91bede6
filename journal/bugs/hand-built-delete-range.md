# `DeleteRange` from clients other than client-go

- **Found by:** a model's review of [the fix for abandoned calls](abandoned-delete-range.md); tests then reproduced both cases.

## Fixed: no epoch

- **Symptom and cause:** such a request was bounded by its arrival, so a delayed one deleted rows that were written after its call.
- **Fix:** it is refused, and deletes nothing.
- **Cost:** a hand-built request needs a region look-up. Two unit tests that omitted the epoch now send one.
- **Test:** `TestDeleteRangeWithoutEpochDeletesNothing`.

## Fixed: a cached epoch after one refusal

- **Symptom:** a call is refused, reloads its epoch and is abandoned. A row is written. Within 10 s, a second call for the same span
  sends that epoch, succeeds and keeps the row.
- **Cause:** the first request after a refusal was taken for its retry, which may keep a concurrent row.
- **Fix:** a request succeeds only if no row between its epoch and its arrival remains. Otherwise it is refused again, up to eight times in succession.
  Rows that follow the arrival cause no refusal any more.
- **Cost:** beside steady writes, up to seven more attempts, each with a key-only scan. Deleting 20,000 rows beside 1,000 writes a second took 2.1 s
  instead of 0.9 s over a round trip of 50 ms, and 0.8 s instead of 0.9 s on loopback (one run each, on real processes).
- **Test:** `TestDeleteRangeWithTheEpochOfAnAbandonedCallDeletesEveryRow`. `TestDeleteRangeWithCachedEpochSucceedsOnlyAfterReload` demanded the wrong
  answer, a success after one refusal. It now demands the same rows after eight.

## Fixed: a cached epoch after eight refusals

- **Symptom:** as above, if a row was written between each of eight successive look-ups and its request.
- **Cause:** a request identifies no call, and client-go's retry sends the same messages as a new call with a cached epoch. For a row between
  the epoch and the arrival, deleting it loses data if the request was delayed, and keeping it is wrong for a new call. Refusing is safe, but need never end.
- **Failed attempt:** refusing without a limit. client-go's own `DeleteRange` then had not returned after 20 s, instead of 1 s, beside 350 writes a second
  over a round trip of 20 ms. An error after the limit would fail the same calls, which 68fe341 serves correctly.
- **Fix:** [never succeed beside such a row, and pause the writes](../delete-range-progress.md). That entry names the new tests.
