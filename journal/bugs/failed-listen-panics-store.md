# A store panicked if it could not listen again

- **Found by:** seed 562 of the simulation. Not reproduced on real processes.
- **Symptom:** a nil dereference in `store.Server.Run`, instead of an error.
- **Cause:** a store reopens its listener after a repair, a new registration or a full disk. A failure left a nil listener, which `Run` closed.
- **Fix:** a failure keeps the previous, closed listener.
- **Cost:** none.
- **Test:** `TestStoreThatCannotListenAgainExitsWithTheCause`.
