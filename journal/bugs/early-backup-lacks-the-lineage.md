# A backup that began before the promotion of its cluster passed on no lineage

- **Found by:** a model-run tester who reviewed the earlier fixes, on real processes.
- **Symptom:** the next standby was promoted to epoch 1 as well, so a client that listed it and the first cluster failed.
- **Cause:** the descriptor got the lineage only at its creation.
- **Fix:** each base rewrites it if the epoch has risen. A base follows every promotion.
- **Test:** `TestBackupThatPrecedesThePromotionOfItsClusterPassesOnTheLineage`.
- **Cost:** one status for each base.
