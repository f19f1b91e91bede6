# Open: client-go reports a cancelled `DeleteRange` as a success

- **Found by:** a model-run test of the TiKV front end.
- **Symptom:** if the context ends between the lookup of the region and the request, about half of the calls return no error and 0 completed regions. The rows stay.
- **Cause:** client-go's `RunOnRange` leaves its loop on a cancelled context, and then returns only the errors of its workers, which have received no task.
- **Fix:** none is possible in perkv: the front end receives only the lookup. A caller must take 0 completed regions for a failure.
- **Test:** `TestDeleteRangeWithACancelledContextDeletesOrFails` is an expected failure. A context that had ended before the lookup did not show it in 1,000 calls.
