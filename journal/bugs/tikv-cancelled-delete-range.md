# Open: client-go reports a cancelled `DeleteRange` as a success

- **Found by:** a model-run test of the TiKV front end.
- **Symptom:** if the context ends between the lookup of the region and the request, about half of the calls return no error and 0 completed regions. The rows stay.
- **Cause:** client-go's `RunOnRange` leaves its loop on a cancelled context, and then returns only the errors of its workers, which have received no task.
- **No fix is possible in perkv.** The front end receives only a `ScanRegions` with a start key and a limit. That request has neither the end key nor the purpose, and equals the lookup of any other range task, so it cannot cause a
  deletion. It has been answered when the context ends, and client-go then returns without another message. No response to it changes that, except an error, which would also fail every call that is not cancelled.
  A caller must check `ctx.Err()` after the call: a cancellation between two tasks also returns no error, with some regions completed.
- **Test:** `TestDeleteRangeWithACancelledContextDeletesOrFails` is an expected failure. A context that had ended before the lookup did not show it in 1,000 calls.
