# A salvaged log missed a split

- **Found by:** a model's review of [the salvage](damaged-log-frame-retires-node.md). Reproduced in clusters in one process.
- **Symptoms:**
  - A replica with a damaged frame below its checkpoint had the last copy of a range that an unflushed split had created. A snapshot
    or a removal of the parent deleted that data.
  - A replica that was also quarantined accepted a snapshot from before one of its splits. If its log was the most recent and its peer
    had truncated the lost entry, the range elected no leader.
- **Cause:** only an election timeout read the detached log. The split guard, `ListUninitializedReplicas`, snapshot offers and entry queries
  saw the log up to its first gap.
- **Fix:** a replica appends the detached logs that continue its log when it gets its state machine, and before it deletes data. A
  quarantined replica counts a lost committed entry as a split, serves its detached entries, and takes an offered snapshot from beyond its
  gap.
- **Cost:** no work is added to writes; not measured.
- **Tests:** those of `internal/multiraft/lost_entries_test.go`.
