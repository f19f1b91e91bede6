# An impaired leaving voter blocks the repair of a lost voter

- **Found by:** a model-run test of repair on real processes.
- **Symptom:** no data was lost, but redundancy was not restored while the impairment lasted.
  - With 3 replicas on 4 stores, a store with syncs of 700 ms was draining when another crashed. 10 to 17 of 60 ranges got no copy on
    the fourth store in 50 s, with a repair delay of 4 s. Without the drain, all were repaired within 10 s.
  - With 5 replicas on 5 stores, one store's log sync hung, and another restarted on an empty disk. It got no replica in 45 s. With
    the first store killed instead, the repair took 4 s.
- **Cause:** the planner admitted a leaving voter only if it accepted repairs, which a slow disk, a full disk or a stall prevents. With too
  few targets it kept only leaving voters that were down or replaced. A voter that was leaving, up and impaired was neither selected
  nor kept, so the repair needed two targets. Likewise, a stalled voter counted as draining, and waited for a second target if another drained.
- **Fix:** a repair with too few targets keeps leaving voters in this order: impaired, stalled, down, replaced. A leaving voter that is
  stalled, in a crash loop or without progress needs a repair, not a drain. The second case now takes 3.4 s on real processes (one run).
- **Cost:** the replacement of such a voter may violate the zones and the layout until there is a better target, as any repair may.
- **Tests:** `TestLostVoterIsRepairedWhileAnotherIsStalled`, `TestRepairWithOneTargetReplacesTheWorstVoter`.
