# Open: `status` offers a recovery that gives up a running store

- **Found by:** a model-run tester, on real processes.
- **Symptom:** one of three stores is down, one has an empty disk, and the third restarts. `status` lists the third as down, and offers `recover plan --lost-stores` with all three.
  Its other advice, to start the stores with their directories, is right.
- **Cause:** without a quorum of witnesses no store can register, so meta counts the restarted one as down, and the advice lists every store that is down.
- **Fix:** none yet. The advice should omit a store that answers meta's probes.
- **Test:** `TestStatusOffersNoRecoveryThatGivesUpARunningStore` is an expected failure.
