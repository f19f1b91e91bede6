# A late registration or a copied directory stopped a starting store

- **Found:** by a model-run test of node identities.
- **Symptom:** a store on its intact directory exited with code 3, after which its unit does not restart it.
- **Cause:** meta took 3 s without heartbeats for a stopped store, but a store sends none while it replays its log or waits for a
  peer. The store in turn took "replaced" for "removed".
- **Fix:** before a registration displaces a store, the leader asks the store's address for its registration token. A running store
  that is replaced anyway, as in a partition, registers again and resumes its id.
- **Cost:** up to 1 s for a registration that displaces a silent host.
- **Tests:** `TestRunningStoreWithoutHeartbeatsIsNotDisplaced`, `TestStoreThatWasReplacedDuringAPartitionResumesItsID`.
