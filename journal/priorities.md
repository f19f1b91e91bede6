# Priorities

## Problem
A retention job on keys of its own took the p99 of payments from 11 to 145 ms, and their median from 2 to 45 ms (2,000 transfers/s; 8 workers that delete
4,000 keys in each transaction; 3 stores of 2 processors). Nothing was overloaded by the store's definition: 8 pending requests never start the shedder. But one
prewrite of 4,000 keys holds a range's event loop and the log for tens of milliseconds, on three stores, and its commit does so again.

A statement of 400 rows took 100 ms beside exports, and one of 250 rows 3 ms. After 256 rows a scan joined one FIFO queue with the exports, whose pages
were 1 MiB and were each followed by a pause of up to 100 ms.

## Design
| Choice | Reason | Rejected without a run |
| --- | --- | --- |
| The client divides a transaction into sequential chunks of 128 keys. | The p99 follows the longest unit, not the mean rate. | Pacing whole transactions. Dividing in the store: an error would no longer prove that the request left no lock. |
| The store paces the chunks. | All jobs of all processes share one bound. | A rate in the client, which is a setting that nobody knows. |
| A write is charged an estimate: 60 µs, 8 µs for each key and 10 ns for each byte. | The leader sees neither the followers nor compactions. The unpaced job deleted 378,000 keys/s on 6 CPUs, which is 8 µs for each lock or commit. | The request's duration, which is mostly the network and the sync. |
| A read is charged its duration, times the number of pending normal requests. | Beside 300 transfers/s an export is 1.3 times slower. | A fixed share, which wastes an idle store. |
| The oldest transaction goes first, and every fourth unit to the longest waiter. | With equal shares, many workers would all reach their deadline together. | |
| A normal writer rolls a low-priority lock holder back. | Pacing makes a lock last for seconds: a payment waited 1.3 s for one in virtual time. | Raising the holder's priority, which releases the whole burst. A flag in the lock, which changes the storage format. |
| Small commands that a follower applies count as normal work. | The job's range may have a leader that leads no payments. Without this, `TestDeleteJobIsPacedOnlyBesideOtherWork` fails every time. | Priorities in Raft entries, which need a feature gate. |
| A bulk delete has low priority by default, until half of its time has passed. | Existing jobs set no priority, and have deadlines that assume full speed. | The same for large writes: a payroll is a payment. |

All new fields are optional, so old stores serve the chunks unpaced, and old clients' long scans are paced as before, in smaller pages.

## Measurements
3 stores of 2 processors on 6 vCPUs of a shared machine, 2,000 transfers/s. The job and the payments ran in one process on 2 vCPUs.

| Share of writes | Job | Transfer p99 before, and beside the job, ms | Keys/s |
| --- | --- | --- | --- |
| None | 4,000 keys in a transaction, 3 ranges, disk | 10.8, 145 | 378,000 |
| 1/16 | The same on tmpfs | 2.8, 4.8; 5.2, 6.1; 3.9, 6.7; by default 3.5, 8.5 | 19,000 |
| 1/16 | 256 callers with batches of 20; 2,000 callers with batches of 1 | 3.1, 5.2; 2.3, 7.6 | 19,500; 4,900 |
| 1/32 | 4,000 keys in a transaction, 1 range, disk (`TestLowPriorityDeleteJobBarelyDelaysTransfers`) | 6.2, 7.4; 6.3, 8.8; 7.1, 7.1 | 2,900 to 3,400 |

I chose 1/16 first, because flushes and compactions use it. The job then wrote three times as many keys as the payments. The rows differ in more than the
share, so they do not show how much of the gain is due to it. The price is a job that is 40 times slower beside payments than alone. A store of 4 processors still deletes
6,400 keys/s, against 2,700 that each of 60 stores writes at 80,000 transfers/s.

The statement's median beside 8 exports is 5.9 ms against 1.0 alone, with the stores and all clients on 3 vCPUs.

Every seventh call of the simulation has low priority. A planted bug, in which preemption removes the lock without the primary's decision, failed at least 4 of 6 seeds.

## Programs that the default broke
The first rule looked at one transaction at a time. Four programs that work at normal priority failed in virtual time, each in its only run before the fix.

| Program | Cause | Now |
| --- | --- | --- |
| One delete with a deadline below a second; 48 concurrent ones with 200 ms | The promotion was checked only between chunks, and a chunk waits for up to a second in each attempt. | The chunk's context ends at the promotion, and the chunk is sent again at normal priority. So is one that a store rejects. |
| 12 deletes under one deadline | Each had half of the remaining time, so the job was paced until almost nothing remained. | The coordinator remembers the promotion time of each deadline. |
| A caller's own loop around `BeginTransaction` and `Commit`, as through the gateway, on a key that is written every 300 ms | Every attempt was a first attempt, and lasted longer than that interval. | A delete that overlaps a failed one has normal priority. |

A job that derives a short timeout for each call from a long deadline still hides that deadline until its last calls.

## Not solved
- Four exports of 2.9 million rows/s in all took the p99 from 2.6 to 8.2 ms. Their decoding shared the payments' 2 vCPUs, and was not separated from the stores' part.
- A new leader does not know which inherited locks have low priority, so a payment waits for them.
- Version GC of the deleted rows is paced by the engine, not by this share.
