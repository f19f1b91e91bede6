# OpenSnapshotAt returned a bare context error

- **Found by:** a model-run test of the client.
- **Symptom:** during a meta outage, the error did not match `ErrUnavailable`.
- **Cause:** a call that waited for another update of the client's hold returned `ctx.Err()` unwrapped.
- **Fix:** it returns `retry.NewError`, as the other waits do.
- **Cost:** none.
- **Test:** `TestOpenSnapshotAtThatWaitsForAnotherReturnsErrUnavailable`.
