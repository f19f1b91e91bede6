# Roughly ascending keys made a store refuse every write

- **Found by:** a model-run test on real processes. 68fe341 has it too.
- **Symptom:** after about 40 flushes of eight concurrent writers, every write failed with "behind on flushes and compactions", also on an idle
  cluster and after a restart.
- **Cause:** the backlog limit counts the sublevels of level 0, but Pebble compacts by the number of tables at one key. Each table overlapped
  only its predecessors, so the first number grew and the second did not.
- **Fix:** from 20 sublevels on, the engine compacts the longest chain of overlapping tables if Pebble has no compaction of level 0 due.
- **Rejected:** a limit on the tables at one key. Scans would still open up to 500 sublevels.
- **Cost:** one compaction for about 20 such flushes.
- **Test:** `TestChainOfOverlappingFlushesCausesNoBacklog`. On real processes, 10 of 10 runs passed; the previous build stalled in its fourth.
