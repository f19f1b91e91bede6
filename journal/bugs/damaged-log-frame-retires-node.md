# One damaged log frame retired a whole node

- **Found by:** a model's review of the fix for [damaged tables](damaged-block-retires-store.md). Reproduced on real processes.
- **Symptom:** one damaged block in the log of each of two stores, in different ranges, left every range without a majority for
  good. Meta failed likewise.
- **Cause:** a frame may hold a vote or an entry of any group, and nothing else recorded which. The node retired its id at once,
  so restoring the file did not help either.
- **Fix:**
  - Each frame starts with a summary of the groups that the previous frame changed: their term, vote and last entry. At intervals it
    lists all groups. `wal.Salvage` skips damaged frames and segments if a later summary covers them, so no vote is ever forgotten.
  - A replica that lost entries starts a new term, because its leader would never send them again. It keeps the entries after them in
    a detached log, and votes only for logs as recent as that. Its checkpoint, a leader or any peer's committed entries fill the gap.
  - It reports [the end of the detached log](salvaged-log-hides-a-commit.md) to restarted peers.
  - A store whose log cannot be salvaged keeps its id until each of its ranges has proved a majority without it. It declares itself
    lost meanwhile, as its retirement did, because peers that crashed with it could otherwise never give that proof.
- **Rejected:** trusting the groups that have no record after the damage. The damaged frames of two stores may hold the same commit.
- **Not covered:**
  - No summary follows the last frame of a node that crashed during a write, the last segment, or a log of 68fe341. Adjacent damaged frames need a
    later summary of all groups. A lost last frame looks like an old disk, and retires the id if its position was recorded.
    See [old disks on two stores](old-disks-on-two-stores.md).
- **Cost:** ten varints in each frame for each group of the previous one, and at most 1/64 of the log for full summaries.
  `BenchmarkAppend` with 256 groups in each frame, three alternating runs on a busy machine: 1.13-1.32 µs of CPU for each entry
  before, 1.27-1.57 µs after. Each start reads a damaged log twice until its segment is recycled.
- **Test:** `TestSalvageKeepsEveryVoteAndLogEnd`, `TestSalvageRefusesAGapThatNoSummaryCovers`, and those of
  `test/scenarios/damaged_log_test.go`. On real processes, 15 crashes of all three stores under load, each with a zeroed block in
  two logs, lost none of 64,110 writes and retired no id.

## The proof for each deletion

| Deletion | Proof |
| --- | --- |
| A replica, its log and its span | A committed membership excludes it, or addresses a later replica id. Every split in its log is resolved. |
| A replica's data and log, for a snapshot | The snapshot is a committed state, and every split in the log is resolved. |
| A prefix of a log; a segment | A flushed checkpoint covers it; a synced release record names it. |
| A detached log | The replica's log is as recent and has its commit index, or the replica is removed. |
| A damaged spare segment | It follows an unsealed segment, and has no verifiable first frame. The second condition was missing. |
| Quarantined records and tables | Each quarantined replica has a snapshot, or is removed. |
| Tables outside the manifest; staged files | The verified, synced manifest does not list them. |
| The id of a store with an unusable engine or log | A majority of each range's other voters has equal checksums. |
| The id of a store with an old disk | A recorded position, a leader or its own log shows that the disk lacks what it once synced, so it can never vote. No file is deleted, and the current disk can still resume the id. |
| The directory of a retired store id | Confirmed leaders of all ranges exclude it; on a full disk, the checksum majorities. |
| The directory of a retired meta id | The member votes in a committed membership without it. |
