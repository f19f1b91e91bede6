# Cold caches, absent keys and disk reads

Unless a section says otherwise, the runs are of one store with one replica, on 3 vCPUs that other jobs also used. Their counts and profile
shares are usable, and their latencies are not.

## A cold version cache
After a restart on 40 million wallets, point reads of Pebble were 27% of a store's CPU, and the cache refilled with a time constant of three
minutes: each balance cost one read of about 20 µs, where a step of an iterator costs 0.2 to 0.4.

| Option | Result |
| --- | --- |
| Scan each range when its replica becomes leader | Not built. With 350 entries for each balance it reads 34 KB from the disk to cache 8 bytes. |
| Fill the neighbours inside the read that missed | Not built. On a cold disk the read would wait for 25 more blocks, under its latch. |
| One paced goroutine | Not built. It would get the least CPU exactly when misses overload the store. |
| A short goroutine for a miss, on at most a quarter of the processors | Chosen. The work follows the misses, and ends where it adds less than one entry for 32 keys. |

6 million wallets at 6,000 transfers/s after a restart, one run each. Each transfer checks an absent key, so 6,000 misses a second remain.

| Misses a second | 0-5 s | 10-15 s | 25-30 s |
| --- | --- | --- | --- |
| Before | 55,700 | 52,900 | 53,600 |
| With read-ahead | 53,300 | 21,300 | 8,300 |

Point reads fell from 20 to 7% of the profile. Read-ahead took 8% at 20 s and 2% at 30 s.

A fill must be void if its key is written meanwhile, and its token used to be a counter that was found by the key. A read-ahead does not know its keys
before it opens its iterator, so tokens now come from one sequence, and a write records the latest. With a token taken at the time of the fill,
`TestReadAheadDropsAVersionThatIsOverwrittenMeanwhile` fails.

## Absent keys
Pebble creates an iterator for a table, and so loads its index, before it consults the table's filter. With warm caches, on 6 million wallets,
and a prototype that kept one filter for the engine:

| Filter | Point reads in the profile | Build |
| --- | --- | --- |
| Pebble's, 5 sorted runs | 7.4, 6.8% | None |
| In memory (the tree had 3 or 4 sorted runs) | 2.7, 2.0% | 0.38, 0.39, 0.57 µs a key |

That is about 12 µs a transfer, and we first decided against it: a missed key pays twice, and on deep ledgers a build at each change of leader reads
the whole disk to save 2%. But three stores with 40 million wallets have 9 or 10 sorted runs, and spent 6% of 444 µs on these checks. So the filter stayed, and a range
builds it only after its absent keys have cost as much as the scan. A busy range has one within minutes, and a deep and quiet one after hours or never.

The trap was the split. A read that began before it may ask the left part's filter for a key of the right part. Its answer is discarded, but it also fills the
version cache, whose entries both parts share. A filter therefore has its span, and any change of the span drops it.

Of eight planted bugs the package's tests caught seven: no insertion by apply, no drop for an ingestion or a change of span, no check of the span, a build during an
ingestion, a key lost between two iterators, and the last keys of a build lost. The use of an incomplete filter survived, and has a test now. Four seeds of the simulation
caught each of the first two, through the check of each negative answer.

## Reads that wait for the disk
Each handler in `pread` holds a thread. A store has up to 131,072 handlers, and Go ends a process at 10,000 threads. Well before that, the waiting requests
reached the limit from which the store rejects everything, cached reads included. With 200 ms for a read, in virtual time:

| Change | Result of `TestDiskReadsAreBoundedAndDelayNoCachedReadOrWrite` |
| --- | --- |
| None | 3,400 concurrent reads |
| 128 slots | A write and a cached read took 180 ms |
| Also, uncached reads are rejected from half of that limit | Both within 50 ms |

`RWF_NOWAIT` before every read would add a system call to each miss, so it is tried only when no slot is free.

A bulk load leaves tables of 3 MB. 22 GB were 6,500 of them, and with a limit of 20,000 open files the store kept 5,000 open: reopening took 5% of its CPU.
100 GB would have exceeded the cap of 16,384 under any limit. Both bounds were raised.

## Under a memory limit
[docs/workloads.md](../docs/workloads.md#with-a-limit-on-the-page-cache) has the run on an idle machine. It has 18 GB where the goal is 50 or more, and it
ended before the limit was reached, so it shows a cold start but no steady eviction. Its slow seconds were not traced. Point reads were 14% of the profile, and scans 10%.
Two earlier runs with 22 GB shared their disk and CPUs with other jobs, and had seconds with a p99 of hundreds of milliseconds long after the start in one of them. They showed that reloading
index blocks took 7 to 10% of the CPU, when the block cache could not use the version cache's unused share.

## Rebuilds
A copy costs its sender about 3 ns a byte and its receiver 10, most of that to build and compress tables. In traces of 2 s, 510 goroutines of the receiver waited over
1.5 ms to run, and 39 of a sender. Staging now uses at most half of the processors, and both sides yield within a chunk. One run each; the p99 is the transfers', of each second:

| Machine | Staging | MB/s | Median p99 before; during | Highest p99 during |
| --- | --- | --- | --- | --- |
| Idle, 20 vCPUs, 4,000/s | Unlimited | 121 | 4.6; 9.5 ms | 202 ms |
| | Limited | 125 | 5.6; 9.2 ms | 28 ms |
| Busy, 8 vCPUs, 2,000/s | Unlimited | 133 | 6.2; 10 ms | 43 ms |
| | Limited | 133 | 7.4; 10 ms | 25 ms |

The medians do not differ. The highest seconds do, but the first run also followed the bulk load directly, so the gain is not established. All stores shared one disk,
whose log syncs the copies may delay. Sending table blocks as they are would remove most of the receiver's work, and needs a new snapshot format.

## Other workloads
Against the previous release on an idle 32-core machine, with five groups of benchmarks at once on 6 vCPUs each and one disk. Medians of three alternating runs, as wall time over the
release's; 1.11 is 90% of its speed. The host delayed the new build's vCPUs more in two of its runs.

| Workload | Ratio |
| --- | --- |
| Full scans, forward; reverse | 0.90-1.04; 1.09-1.20 |
| `LoadRows`; bulk load by transactions | 0.90; 1.07-1.15 |
| Deletes; with the first scan after them | 1.29; 1.15 |
| Transactions of 1 to 500,000 keys | 1.09-1.28 |
| Sequential inserts | 1.18-1.19 |
| Reads of one value up to 4 KiB; larger | 1.14-1.15; 0.78-1.01 |
| Writes of one value up to 400 KiB; of 4 MiB | 0.93-1.18; 1.37 |

Searches of the lock tree were a quarter of the servers' CPU in large transactions and deletes. With path hints in trees of 512 locks or more, the servers' CPU for those benchmarks fell from
1.05-1.09 times the release's to 0.97, with both builds running at once on the same 3 vCPUs. A small read's client now asks the followers itself, which moves about 9 µs from the servers to it.

With the hints, on 8 reserved vCPUs of a busy machine, three runs of the release and two of the new build:

| Workload | Ratio of wall time |
| --- | --- |
| Transactions of 1 key; of 10; of 500 to 500,000 | 1.06; 1.27; 0.89-1.02 |
| Transactions of 1 and of 10 keys, nine more pairs on 3 shared vCPUs | 1.00; 1.10 |
| Sequential inserts | 0.92-0.97 |
| Deletes; with the first scan after them | 1.17; 1.04 |

The release ends its deletes with work outstanding, which its first scan then pays for. The cause for 10 keys was not found: the servers' CPU is lower than the release's. Small reads,
reverse scans and writes of 4 MiB were not timed again on idle cores. With both builds at once on shared vCPUs their wall times were 0.86-0.93, 0.87-1.03 and 0.90 of the release's.
