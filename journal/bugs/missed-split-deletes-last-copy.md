# A voter that missed the commit of a split deleted the last copy

- **Found:** by a model-run test on real processes.
- **Symptom:** the right half of a split was lost with one store.
- **Cause:** a removal or a narrower snapshot waited only for the entries that the replica knew to be committed.
- **Fix:** both wait for the outcome of each split above the commit index. The new range id on this node, on a peer or in the
  directory proves the commit. A snapshot that contains the split key, a newer descriptor of that key with another id, or one that
  excludes the replica proves that the data is not needed.
- **Cost:** such a replica may wait for meta. Two new Raft message types.
- **Tests:** `TestReplicaThatMissedTheCommitOfASplitKeepsItsData`, `TestOverwrittenSplitDelaysNeitherRemovalNorSnapshot`,
  `TestSplitOutcomeFollowsFromTheDescriptorOfItsKey`.
