# The shared Raft log

## Problem
A store hosts thousands of Raft groups. An fdatasync costs 130 to 150 µs of CPU whatever it carries, so all groups must
share one, and the work per entry must stay near 1 µs. Recovery must also tell a torn tail, which is harmless, from
damage to synced records, after which the node must not vote.

## Decisions
Only the chosen design was built. The alternatives were rejected by reasoning, unless a figure is given.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Unit of the checksum | One frame per write, with at most one frame unsynced | A checksum per record: a power loss keeps any subset of a write's blocks, so a valid record after an invalid one proves nothing. A valid frame header after an invalid frame proves corruption. |
| Alignment | Frames are padded to 4 KiB | Packed frames rewrite a block that holds synced records, and depend on the device not garbling it at a power loss. Padding also limits the search for later frames to block boundaries. The cost: a log with one small entry per sync grows 4 KiB per entry. |
| Leftovers in recycled files | The header checksum covers a random salt, the segment number and the offset | The segment number alone is predictable, so a stored value could imitate a frame. Zeroing a recycled file doubles the bytes written. |
| Missing last segment | A seal frame, written once the successor is durable | A manifest is a second file with its own crash states. |
| Missing first segment | A release record names the first live segment | The same. |
| Large entries | A mutation never spans segments; one that exceeds a segment extends the file, which is later deleted instead of recycled | Fragments would need reassembly in recovery and reads, and would make `Append` non-atomic. |
| Entry addresses | Assigned by the appender under the mutex, ahead of the writer | Assignment by the writer would need a second visit to every group's index. |
| Index | 24 pointer-free bytes per entry, with a CRC-32C that is computed on append or replay and never stored | Verifying the frame would read a whole batch for one entry. |
| Idle groups | Every state record holds the whole state, and is copied forward when its segment is released | Deltas would keep replay from starting at an arbitrary segment. |
| Cache eviction | When over the limit, drop the older half of each group's synced entries | A global FIFO costs a queue element per append, although `ReleaseCache` normally keeps the cache far below its limit. |

## Traps
- **A dropped tail can return.** If the header block of a torn frame stays on disk, the blocks of a later torn write can
  complete it. `Open` overwrites that block with an end marker.
- **A sync in `Open` is not enough.** After a failed writeback Linux marks the pages clean, so recovery can read a frame
  that is not on disk. `Open` writes the last frame again, with identical bytes, unless an end marker follows it. This
  is the one case in which a block that may be synced is rewritten.
- **Copying states forward can loop.** If the states of all groups exceed a segment, each release fills another segment
  and makes it releasable. The log keeps twice the space that the states can occupy.
- **A copied state carries the last written commit index**, not the newest. The newest can refer to entries that the
  group has not appended yet.
- **An unsynced rename can leave both names** (`vfs.MemFS` models this), and the old name then shows the new content. A
  released file is renamed to `spare.tmp`, and the directory is synced, before its header changes.
- **A full disk stops the log only when no spare remains.** While zero-filling fails, `ListPinningGroups` retains half a
  segment, so that truncation supplies recycled files.

## Measurements
`go test ./internal/wal -run '^$' -bench . -count 2` on a shared 32-vCPU AMD EPYC VM with ext4, at a load average of
about 9. 500 groups, 240-byte entries, one `Append` and one `ReleaseCache` per entry, recycled 32 MiB segments. CPU time
is that of the whole process, and includes the three allocations that build each entry.

| Entries per sync | CPU µs per entry | Wall µs per batch |
| --- | --- | --- |
| 1 | 155, 132 | 279, 235 |
| 16 | 15.6, 9.6 | 563, 251 |
| 256 | 1.42, 1.21 | 447, 386 |
| 4,096 | 0.86, 0.73 | 4,206, 3,268 |

That is about 0.7 to 0.9 µs per entry beyond the sync. Recovery of 1 GiB (4.4 million entries) from the page cache took
0.84 and 0.79 s. Recovery from a cold disk was not measured.

An unconfirmed guess: zero-filling in large writes creates large page-cache folios, which should make 4 KiB overwrites
more expensive. At 16 entries per sync, in alternating runs, 32 KiB fills gave 7.7, 9.7 and 8.2 µs per entry, and 2 MiB
fills 10.1, 8.4 and 9.7. The difference is within the noise. The fill size stays at 32 KiB.

## Tests
The model test blocks every modifying file operation until it grants a permit, so a process exit or a power loss can
fall between any two operations of the writer, the recycler and recovery. It passed 3,000 cases of 80 steps and found no
bug, so the suite was checked by removing safeguards one at a time.

| Removed safeguard | Detected by |
| --- | --- |
| Copying states forward; waiting for the release record's sync; the rewrite of the last frame | The model test; the first two by others too |
| The salt, number and offset in the checksum; the sync of a header; either directory sync of the recycler | The model test and others |
| The end marker in `Open` | The torn-tail test only |
| The bound on copying; keeping unsynced entries in memory | A test timeout |
| The directory sync in `Open` | Nothing at first, because the recycler's next directory sync masks it. It now has its own test. |

## Limits
- Damage to the last frame after an unclean stop cannot be told from a torn tail. Recovery then returns a lower
  `Position`, and only the comparison with the positions that peers recorded detects it. The same holds for a directory
  from which all segments are missing.
- The index is not bounded by `CacheSize`. It takes about 10% of the retained log at 240-byte entries.
- A mutation that exceeds a segment needs new disk space, and stops the log if there is none.
