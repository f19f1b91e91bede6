# The load generator

## Problem
`bench wallet` must drive 80,000 transfers and 300,000 reads a second for 20 minutes, inside a client budget of 100 us
per transfer that it shares with the client library, and then check 96 million transfers against the ledgers.

## Decisions
- **Nothing is stored about a transfer but its outcome.** Payer, payee, amount and id would take 3 GB for such a run.
  A transfer is instead a pure function of its sequence number, which its ledger entries carry, so the verification
  regenerates it. Four bits per transfer remain: 48 MB. Counting entries would need no memory, but could not name the
  lost transfer, and a lost one and a phantom would cancel.
- **Run ids come from a counter in the database.** Random ids of the 12 bits that a transfer id can spare collide with
  a probability of 35% among 60 instances.
- **The wallet count is read at the report's own snapshot.** A first design took it from the flag, which reports a wrong
  sum as soon as another run with more wallets has moved money out of the smaller set.
- **Zipf by rejection-inversion.** `rand.Zipf` needs an exponent above 1, and a table for a million merchants costs
  cache misses on every draw.
- **One pacer for transfers and one for reads**, each with one timer, and one context per worker that is renewed after a
  quarter of the timeout. A single shared context was rejected because every `select` would lock its one channel.
- **A stale balance is undecidable from the value alone**, since later transfers can cancel an amount. The generator
  only suspects a read that returns exactly the balance from before the acknowledged transfer, and then decides by the
  wallet's whole ledger at the same snapshot.
- **The last report finishes after the run.** At 1.67 wallets per transfer, a short run on many wallets would otherwise
  check no report at all.

## Measurements
Against a database stub that answers at once, at 80,000 transfers/s with 40 million wallets, for 5 s, without the report.
The machine was oversubscribed (load average 40 on 32 cores), so the tail latencies mostly measure that.

| Cores | Transfers/s | Reads/s | CPU per transfer | Read p50 | Read p99 |
| --- | --- | --- | --- | --- | --- |
| 4 | 79,577 | 271,058 | 16.5 us | 238 ms | 532 ms |
| 4 | 79,998 | 299,973 | 16.0 us | 0.72 ms | 21.8 ms |
| 4 | 79,989 | 299,960 | 14.9 us | 0.61 ms | 5.9 ms |
| 16 | 79,989 | 299,933 | 25.9 us | 0.57 ms | 3.9 ms |

Generating and encoding a transfer takes 1.0 us and one allocation (`BenchmarkGenerateAndEncodeTransfer`), so the cost
is in the 4.75 goroutine hand-offs. A wrong guess: a minimum pacing interval of 200 us should have added about 0.1 ms
to the median, but it adds 0.6 ms. An idle Go runtime on Linux sleeps in whole milliseconds. The delay is part of every
reported open-loop latency; spinning would remove it at the price of a core, and would stop virtual time in tests.

## Several processes
One process puts all requests to a store on one connection, where they share writes. An application has many processes, so
a figure from one understates the servers' cost. Starting instances by hand needed a shared start time and a merge.

- **Children receive parsed values on their standard input**, not flags. Rebuilding a command line was rejected: `PERKV_`
  variables would apply again in the child (`PERKV_PROCESS_COUNT`, `PERKV_RESULT_FILE`), and each new flag could be forgotten.
- **The end of that pipe stops a child.** It covers SIGKILL of the parent on every platform; `Pdeathsig` is only on Linux.
- **Children live for the whole command**, so a step of `--find-rate` does not pay for new connections and routes.
- **A child is an instance.** Child i of instance k is instance kN + i of N times as many. The integer bounds of the shares
  nest, so machines may differ in N.
- **Arrivals interleave.** With one start time, N evenly spaced loops would send bursts of N. Each is offset by i/N of its interval.

## Ledger history
Entries with an amount of zero enlarged a data set, but no sum could notice the loss of one.

- **The amounts are differences of a pseudorandom running sum**, which is bounded and alternates in parity. No amount is
  zero, and the sum of any prefix takes constant time, which the balance load and the verification need. A history that sums
  to zero within each wallet is impossible at depth 1, so neighbours have opposite amounts instead.
- **All entries are loaded before any balance.** A load without `FillCache` drops its range's cached rows, and a span that
  has versions goes through the memtable. Interleaving both in one load would leave the balances uncached. In the other
  order, every entry would pass the memtable. For the same reason, and because the balances depend on it, the depth is fixed.
- **The record has version 2 if it has a depth.** The previous benchmark would otherwise drop the field and add wallets without history.
- **The final check scans only named wallets and merchants.** A full scan of 40 million wallets at depth 350 reads 14 billion
  rows. Two short scans for each transfer are fewer requests than the run's own reads. Each process names the hot merchants, so
  those are divided by share instead.

30,000 wallets at depth 350 (10.5 million rows) loaded in about 12 s on 3 shared cores with 3 stores. The first attempt was killed at
8%, and the second resumed. The client's peak was 1.4 GiB, of which 1 GiB is its heap headroom. After a run of 2 s, each store's version cache had
about 20,000 hits and 600 misses. No load of 40 million wallets with a history has been run.

## Finding the rate
Each step is a whole run, because a run already ends only when every operation has ended and every unknown outcome is resolved.
Changing the rate within one run would be faster, but the backlog of an overloaded step would count against the next.
On 3 shared cores with bounds of 200 and 100 ms, a search from ten times the capacity ran 40,000 (352,072 errors), 10,000, 2,500
(passed), 5,000, 3,536 (passed), 4,205, 3,856 (passed) and 4,027. No step after the first had an error. A step is run once, so
one stall of the machine lowers the result; use a longer `--duration` against that.

## I/O counters
The disk counters wrap the node's file system, so they also see ingested tables, snapshots and the preparation of segments, which
Pebble's and the log's own statistics each miss. Sockets and files cost one atomic addition for each write. Raft messages are
summed in the event loop, and added once for each iteration. One store under `strace`:

| Counter | Metric | `strace` |
| --- | --- | --- |
| Log bytes, log syncs | 64,823,296; 2,206 | 64,823,296; 2,206 |
| Table bytes, table syncs | 40,423,520; 16 | 40,423,520; 16 |
| Other syncs | 164 | 170, in a window that is 0.6 s longer |
| Socket writes, first version | 9,765 | 9,349 |
| Socket writes | 7,330 | 7,393, with HTTP responses and a window that is 0.5 s longer |

The first version was wrong: it also counted the pipe through which a store calls itself. No system call shows Raft messages, so
they were compared with the protocol: 50 separate puts made 100 entries and 512 messages, against 500 expected (two appends and
two responses for each entry, and two commit index updates for each put).

## Crashes of batches
A crashed transfer used to take the interactive API, even with `--api batch`.

| Option | Result |
| --- | --- |
| A request field that stops the store's coordinator | Rejected. The store commits a group of several callers' batches, so one client could abort or delay the others. |
| The caller vanishes after it has sent the batch | Not built. The store finishes the batch, so no orphan is left, and it would only dilute the rate. |
| The client coordinates the batch, as it does a large one | Chosen. It needs no new message, and leaves the same locks. |

The locks of a store's group also hold batch ids, which this does not inject; killing a store does. A crash point used to release the
reservations that a conflict had taken, which a dead process cannot do. `TestCrashAfterAConflictReleasesNoReservation` and the two
`TestCrashedBatch` tests failed in the one run of each without these changes.
