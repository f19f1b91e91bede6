# The GC alert fired on a healthy cluster

- **Found by:** a model-run test of the operator's procedures.
- **Symptom:** with a retention above one hour, `PerkvGarbageCollectionStalled` fires on a new cluster.
- **Cause:** the gauge was 0 until the first GC round. The rule also ignored the retention, although a healthy safe point is up to 1.3 times that old.
- **Fix:** the gauge starts at the cluster's creation, and the rule adds the retention from a new gauge.
- **Missed at first:** a cluster that 68fe341 created lacks that time, and now uses [an estimate](backup-before-cluster-creation.md).
- **Cost:** one gauge.
- **Test:** `TestSafePointGaugeOfANewClusterIsNotZero`, `alerts_test.yml`.
