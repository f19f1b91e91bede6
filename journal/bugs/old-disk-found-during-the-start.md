# A store exited if it found its disk old late in its start

- **Found by:** simulation seed 1103, with delayed messages between the stores.
- **Symptom:** a store on an old disk exited with "raft host is closed" instead of rejoining under a new id. No data was lost.
- **Cause:** `Host.Start` returned a peer's proof of a stale disk only while it waited for the peers. A proof that came later, while the start
  saved its fence record in meta, or in a heartbeat, stopped the host, and `Start` returned only `ErrClosed`.
- **Fix:** `Start` returns whatever failure has stopped the host, for stores and meta members alike.
- **Test:** `TestStoreThatFindsItsDiskOldDuringItsStartRejoins`, which failed 10 of 10 runs without the fix.
