# The TiKV front end

## Problem
TiKV clients coordinate two-phase commit themselves, against regions that they cache. perkv's stores have the same
records, but expect more of a coordinator: its commit names the primary, accepts a replaced commit timestamp, and never
rolls back a secondary of a transaction that may have committed. TiKV's requests promise none of that.

## Decisions
**One region on one store.** Mirroring the ranges would need encoded bounds, epochs and region errors, and would send a
two-range transfer as two prewrites and two commits. With one region, it is one of each, the coordinator's regrouping
handles splits and leader changes, and bounds are empty. The mirror was not built, so there is no measured comparison.
The cost is that one client uses one front end. The advertised address is the `:authority` that the client dialed, so a
load balancer works without a flag.

**No table of transactions.** Remembering each prewrite's primary would fail after a restart or behind a load balancer.
The lock already names it, so `CommitRequest` and `RollbackRequest` got `is_external`:
- A commit whose first key is a secondary writes nothing and returns the primary. The front end commits that key first
  if the request has it, and otherwise asks for its status and uses its recorded timestamp.
- A commit below `min_commit_ts` returns the bound, which becomes `CommitTsExpired`. Letting the leader replace the
  timestamp, as it does for native clients, would make the client report a timestamp at which its writes are invisible.
- A rollback that finds a secondary lock, under the latch, has the primary decided first.
- `ResolveLock` does nothing. Obeying it would trust the caller's outcome, and stores resolve locks anyway.

**Only a final outcome answers a commit.** It is tempting to map "refused, no effect" (a full disk, say) to a key
error. The source of client-go shows why that is wrong: any commit response clears its memory of an earlier transport error,
so it would report failure for a commit whose first attempt had applied. Everything but success, expiry, rollback and
invalid input now fails the stream. Dropping the response would spare the stream's other commands a retry, but costs the
caller its 30 s timeout.

**Raw scans** have no error field that client-go reads, so an error there would look like an empty result. They get the
region error `RaftEntryTooLarge`, which the client reports with its message instead of retrying.

## Measurements
`TestMeasureRate`: 3 stores (GOMAXPROCS 4) and 3 meta members, 6 ranges, 1,000,000 uniform wallets, a closed loop of
begin, batch get, set and commit. Everything shared 16 cores with other work (load average 80 to 130), so the rates are
low and noisy, and follow total CPU. Each row is three alternating runs; CPU is microseconds per transaction.

| Load | Client | Transactions/s | Ratio | Nodes | Front end | Client |
| --- | --- | --- | --- | --- | --- | --- |
| 2 keys, 256 workers | native | 5,756, 6,174, 6,237 | | 308-339 | | 65-67 |
| | client-go | 3,002, 3,035, 3,222 | 0.52, 0.49, 0.52 | 400-451 | 138-142 | 174-180 |
| the same, later | native | 9,101, 8,487, 9,630 | | 255-273 | | 59-68 |
| | client-go | 4,170, 4,870, 6,532 | 0.46, 0.57, 0.68 | 336-380 | 128-145 | 160-174 |
| 2 keys, 1,024 workers | native | 20,010, 14,209, 17,905 | | 142-182 | | 39-44 |
| | client-go | 7,663, 6,128, 7,197 | 0.38, 0.43, 0.40 | 208-312 | 89-100 | 135-161 |
| 100 keys, 8 workers | native | 298, 219, 254 | | 6,152-8,196 | | 1,012-1,179 |
| | client-go | 222, 213, 238 | 0.74, 0.97, 0.94 | 7,666-8,335 | 1,472-1,695 | 1,214-1,374 |

The target of half the native rate is met narrowly with 256 workers and missed with 1,024. There client-go alone takes
about 110 us more than the native client, and the front end is a fifth of the total: with a free front end, the ratio of
total CPU would still be only about 0.5.

Repeated on 5 vCPUs, as shares of the native rate:

| CPUs | 2 keys, 256 workers | 2 keys, 1,024 workers | 100 keys, 8 workers |
| --- | --- | --- | --- |
| All shared | 53, 45, 43% | 36, 45, 45% | 76, 81, 99% |
| Nodes on 3, client and front end on 2 | | 35, 50, 52% | |
| Nodes on 2, client and front end on 3 | 89, 85, 114% | 86, 135, 122% | |

The share follows the side that is short of CPU. In the last row that is the nodes, whose GOMAXPROCS was set for 5 vCPUs.
With 1,024 workers a transfer costs 221 to 288 us in client-go, 130 to 178 in the front end and 371 to 448 in the nodes,
against 321 to 376 in all for the native client. Pacing the front end's writes to the stores at 1 or 3 ms changed nothing.

On 14 to 20 vCPUs one client-go stops at 16,000 to 21,000 transfers/s with 256 or 1,024 workers, while CPUs are idle. Its
goroutines contend for the channels of its one connection pool, by its mutex profile. Four clients of each kind on 14 vCPUs
gave 46, 43 and 45% of the native rate, and were limited by total CPU. Advertising several stores would spread the pools,
but needs several regions, and so more prewrites for each transaction; it was not built.

The front end's profile is flat: system calls 21%, the scheduler 17%, allocation 11%.
- Yielding before each response message, to fill it: front end 124-151 us against 128-145. Not kept.
- GOMAXPROCS 2 instead of 16: 103-119 us, with no clear change in rate. Not the default, because it caps one front end.

The servers' binary links kvproto, etcd's API and gRPC, and is 57 MB unstripped. client-go is linked only into tests.

## Checks
The history test (splits, leader transfers, killed stores, a killed meta leader, a restarted front end and cancelled
commits) found no violation. Three deliberate defects (an unguarded rollback, a replaced commit timestamp, a key error
for an unknown outcome) each failed their protocol test.

client-go v2.0.7 ran a commit, reads, a conflict, `DeleteRange` and GC by hand. The master
branch and the Rust client were not run; the extra discovery calls and the unary forms are tested directly.
