# Ranges that fitted nowhere blocked the repair of smaller ones

- **Found by:** a model's reading of the planner, and then a test of the planner.
- **Symptom:** a small range stayed under-replicated beside a store with space for it.
- **Cause:** a plan gives up on a set of voters after 16 ranges without a target, and every plan examined the same 16.
- **Fix:** beyond that limit, it examines the ranges that are smaller than all that it has skipped.
- **Cost:** a plan can examine every range of a set if their sizes descend; not measured.
- **Test:** `TestOversizedRangesDelayNoRepairThatFits`.
