# One damaged manifest made the restarted stores wait for each other

- **Found by:** a model-run test of the core, on real processes.
- **Symptom:** three stores crash under load, and the leader's manifest is damaged. Its ranges served nothing until
  `node declare-lost`, although each had two intact replicas.
- **Cause:** the damaged store [reports its longer log](damaged-store-hides-its-log.md), so the others elect no shorter one. It
  never sent those entries, and retires only after an election.
- **Fix:** a replica below a vote floor copies the entries from that store, committed or not, with its term. Its log only gets more
  recent. If it replaces an entry, it starts a new term, because a leader may count on that entry.
- **Cost:** a new Raft method.
- **Test:** `TestUncommittedEntriesOfAStoreWithoutAManifestBlockNoElection`, `TestStoreWithAMissingTableSendsTheCommitThatOnlyItsLogHolds`.
  `TestStoreWithAMissingTableReportsTheCommitThatOnlyItsLogHolds` now drops that method, and still requires the wait.
