# An impaired leaving voter blocks the repair of a lost voter (open)

- **Found by:** a model-run test of repair on real processes.
- **Symptom:** no data is lost, but redundancy is not restored while the impairment lasts.
  - With 3 replicas on 4 stores, a store with syncs of 700 ms was draining when another crashed. 10 to 17 of 60 ranges got no copy on
    the fourth store in 50 s, with a repair delay of 4 s. Without the drain, all were repaired within 10 s.
  - With 5 replicas on 5 stores, one store's log sync hung, and another restarted on an empty disk. It got no replica in 45 s. With
    the first store killed instead, the repair took 4 s.
- **Cause:** `selectVoters` in internal/meta/placement/replicas.go admits a leaving voter only if it has `AcceptsRepairs`, which a
  slow disk, a full disk or a stall clears. `selectFallbackVoters` keeps only leaving voters that are down or replaced. A voter that
  is leaving, up and impaired is neither selected nor kept, so the repair needs two targets.
- **Fix:** not attempted, for lack of time to test it. Proposal: put voters with `IsLeaving && IsUp && !AcceptsRepairs` at the front of
  `lost` in `selectFallbackVoters`, and still replace at least one dead voter.
- **Test:** `TestLostVoterIsRepairedWhileAnotherIsStalled` is the expected failure. It runs the second scenario; the first has no test.
