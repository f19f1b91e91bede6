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
The target is half the native rate. The first benchmark, which `test/frontends` has replaced, had 3 stores, 3 meta members, 6 ranges, 1,000,000 uniform wallets and a
closed loop of begin, batch get, set and commit. Everything shared 8 vCPUs of a busy machine. Each row is three alternating
runs of 5 s; CPU is microseconds per transaction.

| Load | Client | Transactions/s | Nodes | Front end | Client |
| --- | --- | --- | --- | --- | --- |
| 2 keys, 256 workers | native | 12,764, 13,207, 12,641 | 388-420 | | 90-98 |
| | client-go | 7,276, 6,477, 6,802 | 481-524 | 193-214 | 238-258 |
| 2 keys, 1,024 workers | native | 24,803, 26,614, 23,533 | 194-217 | | 62-65 |
| | client-go | 9,622, 9,805, 10,127 | 300-326 | 134-144 | 213-228 |
| 100 keys, 8 workers | native | 615, 620, 552 | 8,005-9,678 | | 1,212-1,331 |
| | client-go | 436, 421, 451 | 8,885-9,522 | 2,321-2,544 | 2,084-2,225 |

On 20 vCPUs the three loads gave 43 to 51%, 34 to 40% and 72 to 88%. The share follows the side that is short of CPU: with
the nodes on 2 vCPUs and the rest on 3, the first two gave 85 to 135%.

**The bound with 1,024 workers.** Against a front end changed to answer gets, prewrites and commits without a store,
client-go reached 17,747, 21,716 and 22,331 transactions/s, which is 66 to 77% of the native rate. It took 196 to 218 us and
the front end 50 to 61, against 228 to 252 for a whole native transaction. Adding the native cost gives a best share of 47
to 49%, and of 52 to 54% if the front end's protocol cost nothing.

**A server cannot tune client-go.** It has one send loop and four connections for each store address. It ignores
`transport_layer_load` unless the application sets `MaxBatchWaitTime`, and health feedback does not affect its batching. One
client stops at 16,000 to 22,000 transactions/s; its goroutines contend for the channels of that send loop. Several
advertised stores would spread them, but need several regions, and so more requests for each transaction; this was not
built. Four clients of each kind on 14 vCPUs gave 46, 43 and 45%.

The front end's profile is flat: system calls 29%, allocation 18%, the scheduler 15%. No option was kept. Each row is one run
with 1,024 workers; unchanged runs gave 34 to 45%. The last column divides out the machine's noise, and was 0.66 to 0.70.

| Option | Share | Front end CPU / client CPU |
| --- | --- | --- |
| Timestamps answered every 5 ms; every 20 ms | 43; 37% | 0.70; 0.68 |
| Writes started every 10 ms | 36% | 0.72 |
| Responses sent every 5 ms | 35% | 0.71 |
| Huge pages | 39% | 0.65 |
| Huge pages, no timeout context for each command, no `select` in idle workers | 38% | 0.61 |
| GOMAXPROCS 2, which would cap one front end | 38% | 0.50 |

Wrong guess: that bursts would bring the nodes' cost down to the native one. With timestamps and writes aligned to 20 ms it
stayed near 400 us, against 250 to 280 for the native client in the same runs.

The servers' binary links kvproto, etcd's API and gRPC, and is 57 MB unstripped. client-go is linked only into tests.

## On 32 vCPUs
A whole machine, with runs of 1.5 to 3 s. The native rate is 37,000 with 256 workers and 70,000 to 90,000 with 1,024.

**One instance of client-go is the limit.** In goroutine dumps with 1,024 workers, 605 waited to enter the channel of its send
loop, and fewer than 70 commands were inside the front end. Every request selects on the same two channels, which was 39% of
the client's mutex profile. A client process runs at one of two rates: about 13,500 or 19,500 transactions/s with 256 workers,
and 12,000 or 21,000 with 1,024. Both occur with every option below. The cause was not proved; `select` locks channels in the
order of their addresses, which would fit. With GOMAXPROCS 8 in the client's process it reached 23,000 to 33,000.

Wrong guess: that a change to the stream's workers had cost 40%. Its runs had mostly drawn the lower rate. The options were
then compared with four instances, which have one rate. Cells are 3 alternating runs, in thousands of transactions/s.

| Front end | 256 workers | 1,024 workers | Front end CPU with 1,024, us | Decision |
| --- | --- | --- | --- | --- |
| GOMAXPROCS 32, workers without `select` | 15.1, 15.7, 16.0 | 26.3, 28.6, 29.2 | 204-217 | |
| GOMAXPROCS 4 | 16.0, 16.4, 16.2 | 27.8, 29.5, 29.1 | 115-122 | |
| 4, workers without `select` | 16.0, 16.5, 16.2 | 27.7, 28.4, 29.1 | 115-120 | No gain, although those selects were 44% of the mutex profile. |
| That with huge pages | 16.6, 17.0, 17.0 | 30.2, 28.6, 28.6 | 111-116 | Huge pages kept. |
| That with a yield before each send | 16.6, 17.3, 16.8 | 29.0, 30.1, 28.2 | 108-113 | No gain. |
| That with GOMAXPROCS 8 | 17.3, 17.6, 17.2 | 29.3, 28.6, 26.4 | 150-159 | 8 threads kept, as for the gateway. |

With one instance, 1 ms between a stream's sends raised the lower rate with 256 workers by about 7%, and 8 ms lowered it by a
quarter. It was not kept. Sixteen instances reached 27,000 to 28,000 with 1,024 workers.

Four instances keep about 21 vCPUs busy, as the native client does. client-go takes 250 us for a transaction and the nodes at
least 170, against 240 for a whole native one. So half the native rate leaves the front end 60 us, and only if the nodes were
as cheap as at the native rate; they take 290.

## With the callers on their own CPUs
The share then depends on the front end's CPU time and not on client-go's. The options below ran alternately, with 1,024 callers on four
instances, 4 vCPUs for the servers and 4 for the callers of a busy machine. The last column divides out the machine's noise.

| Option | Thousands of transfers/s | Front end CPU / nodes' CPU | Decision |
| --- | --- | --- | --- |
| A pool of idle workers, as before | 7.5, 9.0, 10.7 | 0.48, 0.47, 0.46 | |
| A new goroutine for each command | 8.0, 10.6, 9.9 | 0.41, 0.46, 0.42 | Kept, as it is also less code. The rate is within the noise. |
| That with a yield before each send | 9.7, 9.6, 10.0 | 0.44, 0.42, 0.41 | No gain. |
| That with 1 ms before each send | 10.1, 9.5, 10.1 | 0.39, 0.41, 0.40 | Not kept: it delays every command. |

Wrong guess: that a worker's grown stack was worth its two selects. The runtime starts a goroutine with the average stack size.

## Checks
The history test (splits, leader transfers, killed stores, a killed meta leader, a restarted front end and cancelled
commits) found no violation. Three deliberate defects (an unguarded rollback, a replaced commit timestamp, a key error
for an unknown outcome) each failed their protocol test.

client-go v2.0.7 ran a commit, reads, a conflict, `DeleteRange` and GC by hand. The master
branch and the Rust client were not run; the extra discovery calls and the unary forms are tested directly.
