# One damaged block retired a whole store

- **Found by:** model-run tests of disk faults on real processes. The undecodable record was found by reading.
- **Symptom:** one flipped bit in each of two ranges, on two stores, left every range without a majority for good. So did one
  lost disk, if its rebuild read a bad block.
- **Cause:** a store answered any corruption by retiring its id, and with it every replica and vote. That included a record that
  passes its checksum and cannot be decoded, which every replica has, and the header of an empty spare log segment.
- **Fix:** the store keeps its id and log, rewrites the table from its readable blocks, and quarantines the replicas that
  overlap the lost blocks. They vote as uninitialized replicas until a snapshot arrives, or the directory shows their removal. A
  store whose whole engine is unusable retires only after a consistency check of each of its ranges has shown a majority without
  it. [docs/storage.md](../../docs/internals/storage.md#corruption) has the rules.
- **Rejected:**
  - Pebble's `Excise` of the damaged span. By reading, it ignores a seek error, and can drop the rest of the table.
  - Quarantine by the table's bounds: one table of level 0 can span every range.
  - A confirmed leadership as the proof: replicas without data confirm it too.
  - Treating a missing table as an empty one: putting the file back would no longer help.
  - Silence while the store waits for its proof: restarted peers wait for its log position, so no quorum would form. An answer without
    log ends [lost a commit](damaged-store-hides-its-log.md).
- **Related:** [damaged frames of the Raft log](damaged-log-frame-retires-node.md).
- **Cost:** a repair reopens the store, so its leaders fail over once. The proof reads the store's ranges on their other
  replicas. Each start reads the manifest twice.
- **Test:** `TestBitFlipsInTwoRangesOnTwoStoresRetireNoNodeID`, `TestRebuildThatReadsADamagedBlockLosesNoRange`,
  `TestQuarantinedReplicaThatWasReplacedIsRemoved`, `TestStoreWithoutAManifestRetiresOnlyOnceItsRangesHaveAQuorum`,
  `TestRangeIsIntactOrQuarantinedAfterDamageToAnyTable`, `TestPowerLossDuringARepairKeepsTheQuarantine`,
  `TestUndecodableRecordIsNotRepaired`, `TestDamagedSpareSegmentIsReplaced`.
