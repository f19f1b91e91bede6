# Backup and restore

Problem: copy one snapshot under load, and load it so that damage or an interruption never passes for success.

## Decisions

- **Files of 16 MiB with one SHA-256 each**, instead of one stream per range with block checksums. A file is verified
  whole in memory, both before the restore and again when it is loaded, so no unverified byte is written.
- **Restore first used ordinary transactions**, with the figures below. It now ingests tables: see
  [bulk-load.md](bulk-load.md), which also has the later figures for backup.
- **No progress record.** A file is loaded in key order, so a resumed run scans the file's span and requires a prefix of
  its rows. The same comparison detects a program that wrote to the cluster in between.
- **Each file is loaded at a snapshot in which the marker key names the run.** Otherwise a paused run could wake after another
  had finished, and overwrite newer balances with those of the backup.

## Throughput with transactions

3 stores with 4 GiB each and 3 replicas, random values, one disk. The commands and the cluster shared 16 AMD EPYC vCPUs
with unrelated jobs. Figures are `mb_per_second` of `--json`: key and value bytes over the whole command, verification
included. Every store writes each byte of a restore, while a backup reads a third of the bytes from each. Each backup
ran right after a load, during its compactions.

| Data | Load average | Backup, MB/s | Restore, MB/s | Server CPU of a restore |
|---|---|---|---|---|
| 1.22 GB, rows of 1,016 B | about 40 | 316 | 106 | 64 s |
| 1.22 GB, rows of 1,016 B | 130-156 | 134, 176, 242 | 49, 64, 83 | 57-76 s |
| 240 MB, rows of 40 B | about 40 | 137 | 14 | 102 s |
| 240 MB, rows of 40 B | 124-138 | 98, 111, 129 | 8, 9, 12 | 76-96 s |
| 1.2 MB, rows of 1,016 B | 132-142 | 0.06-0.08 s in all | 0.58 s in all | 0.2-0.3 s |

Small rows miss the target of 100 MB/s per store by far: a row costs 4 to 6 us on each replica. The profile of a store
has no dominant cost. Apply is 64%: the version cache 21%, the lock tree 11%, the memtable 7%. Flushes and compactions are
15%. The cache fill is deliberate, and dropping it would gain a fifth at most, so it stays. 100 MB/s of 40-byte rows is
2.5 million rows per second on each store, which needs table ingestion. With large rows, 55% is Pebble's flushes and
compactions, mostly in write system calls.

On 5 stores, a restore of the 1.22 GB had a store killed just after verification and was itself killed at 12%. The
second run resumed and finished in 32 s, and a new backup had the same row and byte counts.
