# The loss of a large zone stopped the oracle

- **Found by:** a model-run test of the [witnesses](old-meta-disk-votes.md), which caused it.
- **Symptom:** after the loss of a zone with a member and four of six stores, no timestamp was issued.
- **Cause:** the quorum was over a third of the stores, so as to outlast the rollback of a zone.
- **Fix:** the quorum is that of a range.
- **Cost:** meta tolerates no more old store disks than a range does.
- **Test:** `TestMetaServesAndRestartsAfterTheLossOfAZoneWithMostStores`.
