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
