# A full follower refused the snapshots that its ranges needed

- **Found by:** a model-run test of the fixes for full disks, on real processes.
- **Symptom:** a full store fell behind the leaders' logs, and another store was killed. 8 to 24 of 40 ranges served no read, although each
  snapshot had 12 KB and the store had over 2 MiB available.
- **Causes:**
  - A snapshot that freed no space had to leave half of the reserve, whatever its size.
  - It also had to fit into the budget, which only GC renews. Each failed transfer spent its estimate again.
  - A full store refused every range that it lacked, such as one whose split it had missed.
- **Fix:** the sender marks a snapshot as required if the range has no majority without the receiver. It then only has to fit twice into the
  remaining space, and may take what a compaction may.
- **Not changed:** a failed transfer that is not required keeps its charge, which ends futile attempts. That store lags until it has space or is needed.
- **Cost:** a snapshot's start has a new field. Required snapshots can take the space for GC, so the store may stay full until space is freed. In a model-run
  test with 20 MB of required snapshots that could not fit, the available space fell to 0, where 3 MiB had remained before. The store survived a kill, and recovered
  with correct rows once space was freed.
- **Test:** `TestFullFollowerAcceptsTheSnapshotsThatItsQuorumNeeds`.
