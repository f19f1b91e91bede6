# Bulk loading

## Problem
Restore and the wallet load wrote each row through two-phase commit, the lock table and the memtable, for 4 to 6 µs on
each replica. Restore of 40-byte rows ran at 8 to 14 MB/s, against a target of 100, and 40 million wallets took 182 s.
The profile was flat ([backup.md](backup.md)), so the per-row path had to go.

## The timestamp
A row must not appear in a snapshot that was read without it.

| Option | Result |
| --- | --- |
| The backup's timestamp, or one from the client | Unsafe: a reader above it may already have seen the key absent. |
| A replicated lock on a span, then a commit | Safe, but the lock needs a TTL, checkpoints, splits, snapshots and a check on every read. Not built. |
| The leader suspends the range, then fetches the timestamp | Chosen. It reuses the two mechanisms of a split, and adds no state and no check to other requests. |

Suspension alone is not enough: a write can pass its last view check, be descheduled, and be proposed after the rows were
evaluated. A barrier command therefore raises the range version first, which rejects such a write at apply. The proof is
in `internal/store/txn_load_rows.go`. The price is that other requests to the range wait for each part.

The leader also fetches the start timestamp. `commit_ts - 1` could be another transaction's start timestamp, which would
then find "its" commit record.

## Duplicates and fencing
A request skips each key that has a value, or any version after its `read_ts`. That makes it idempotent without an id,
and a delayed copy cannot revive a deleted row; below the safe point it is refused. A restore loads at the snapshot in
which it read its marker, so a paused run still cannot overwrite later writes.

## Measurements
3 stores with 4 GiB each, 3 meta members and the command on 5 AMD EPYC vCPUs and one disk. Other jobs used the remaining 27
vCPUs, and the CPU time of identical runs differed by a factor of two, most of it in the kernel. Only the last step was
measured in alternating runs. Restore, in MB/s of keys and values; every store writes every byte.

| Step | 800 MB of 1,016 B rows | 500 MB of 40 B rows | User CPU of a store, 1,016 B; 40 B |
| --- | --- | --- | --- |
| The leader builds the tables, and replicas ingest them | 83, 89, 147 | 46, 48, 116 | 2.1-3.0 s; 7.0 s |
| No visit of each row; tables end with their column | 91, 94 | 122, 132 | 1.3-1.7 s; 1.8-2.2 s |
| The same, later | 110, 130, 140 | 157, 175, 155 | 0.9-1.1 s; 1.2-1.7 s |
| Followers ingest off the event loop | 161, 176, 147 | 173, 183, 143 | 0.8-1.2 s; 1.2-1.8 s |
| The same, at a load average of 26 to 30 | 82, 86, 72 | 73, 72, 67 | |

- **Visiting each row** to update the recent-write table and the version cache was 52% of a store's CPU with small rows.
  A replica now raises the range's commit floor and takes a new cache generation.
- **One flushed table spanned all columns.** Its first compaction rewrote the long values loaded so far, and later
  ingestions overlapped the output. Compactions were 23% of the CPU with large rows, and then left the profile.
- **With large rows, the kernel takes four fifths of the stores' CPU.** Each store writes a byte to its log and to a
  table, and fills new log segments with zeros, so the one disk received up to 1.3 GB/s. `dd` reached 0.46 GB/s through
  the page cache and 1.2 GB/s without it. Referring to the table from the log would save one write, but needs a new log
  format.
- A restore of 1 MB takes 0.55 to 0.71 s.
- 40 million wallets load in 36 to 42 s on these 5 vCPUs. Filling the version cache is 73% of the stores' CPU. The
  benchmark keeps it, so that its reads start as they did before; restore does not. That is `LoadOptions.FillCache`.

Backup is unchanged except for its buffers, which no longer grow in steps and use huge pages; the noise hides that gain.
It reached 226 to 348 MB/s with small rows and 466 with large ones, and 165 to 240 and 235 to 444 at the higher load. A
store scans 2.9 million rows per CPU-second. The command's profile is system calls 18%, S2 18%, copies 15% and SHA-256 9%.

## Checks
`client/load_rows_test.go` races loads with readers and inserts under power loss, partitions, splits, moves, leader
transfers, and lost or duplicated requests. Five deliberate defects each failed a test: no suspension, no cache
invalidation, no commit floor, no safe point check and no lock check. Simulated code runs in zero time, so a test of the
barrier [proposes a prewrite itself](simulation.md#five-missed-bugs-and-two-unreached-steps), after the load.

Longer runs found two faults of the test itself. A write stall holds a mutex of Pebble, which stops virtual time, so the
stores of that test have larger memtables. One of 80 seeds exceeded a fixed 5-minute deadline, because a frame that is
lost on a live connection costs a timeout of up to 80 s; the bound now follows the lost frames. In 50 further seeds, the
244 rounds without a lost frame took at most 3 s, and none of the 400 gave a wrong answer.
