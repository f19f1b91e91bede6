# When a store may delete an excluded replica

**Problem.** An excluded replica is [sometimes the last copy](bugs/returning-store-deletes-last-copy.md) of its keys. If it has missed a split,
those keys belong to ranges of which it knows nothing.

| Option, all judged by reading | Result |
| --- | --- |
| Meta omits the newer descriptor while an overlapping range is unavailable | It covers one of four paths. Meta also counts a range as available for seconds after its loss, by a timer. |
| A consistency check of each overlapping range, as for retired ids | It reads all data of the range for every ordinary move. |
| A new method that confirms a leader and returns its bounds | It needs a feature gate, so a cluster would have the bug until its upgrade is finalized. |
| **A lock resolution without locks, for the first and the last key of each range** | Chosen. Every release confirms it with a quorum, and rejects it after a split. It writes nothing. |

Until the proof, the replica stays in its group as one that has not learned of its removal, which Raft must tolerate anyway. A new state
"tombstone with data" would have needed its own start, inspection and format.

**The proof alone deadlocks.** A store misses a split, is removed from the left half, and is still a voter of the right one. With one more
voter down, the right half needs this store, whose snapshot the excluded replica blocks. A blocked snapshot of a newer range therefore counts as
the proof for its keys (`TestSnapshotReplacesAnExcludedReplicaWithoutAQuorum`). It overrides an unfinished recovery too, because `apply` waits
until that range is served. The other keys still need their own proof.

**What remains.** The sender of that snapshot can be lost between the deletion and the installation. A [snapshot that deletes the keys that have split
off](bugs/snapshot-deletes-last-copy.md) has its proof before the transfer, so those ranges can be lost during it. A split's new range is dropped if the store already has a tombstone or a later replica of it.
Each needs a running replica with newer data for at least a part of the keys.
