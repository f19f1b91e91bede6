# `range check` passed a replica of a replaced store

- **Found by:** reading, during the work on [damaged tables](damaged-block-retires-store.md).
- **Symptom:** a voter counted as consistent although its store was gone.
- **Cause:** the leader asked the voter's address for a checksum, and did not check which node answered. The store that had taken
  the address could answer with the checksum of its own replica.
- **Fix:** an answer from another node id is a failure of that replica.
- **Cost:** none.
- **Test:** `TestCheckFailsAReplicaWhoseAddressAnotherStoreHasTaken`.
