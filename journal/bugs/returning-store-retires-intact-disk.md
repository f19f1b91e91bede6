# A returning store retired its intact directory

- **Found by:** a model-run test of the recovery from a failed mount, with slow syncs on meta or a briefly closed port: 2 of 174 returns.
- **Symptom:** meta reinstated the store's id, and the store retired it all the same. Its ranges may need exactly that directory.
- **Cause:** a registration proposed `RegisterNode`, and after its refusal read the state to decide on `ReinstateStore`. If an earlier
  attempt of the same registration was applied in between, the refusal reached the store.
- **Fix:** a store with an id proposes only `ReinstateStore`, which registers any id that is not removed.
- **Cost:** none.
- **Test:** `TestConcurrentRegistrationsOfAReplacedStoreAllSucceed`.
