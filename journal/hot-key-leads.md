# Suspected starvation on hot keys that did not repeat

Each was run again, on a machine with a load average above 100 on 32 vCPUs. None broke a guarantee, and nothing was changed for them.

| Suspicion | Run | Result |
| --- | --- | --- |
| Ten wallets starve interactive transfers beside batches, for up to 9.7 s | Real processes, 500 callers of each API, 30 s, once | 34 interactive and 2,237 batch transfers/s, without an error. The slowest interactive one took 17.6 s, and the p99 stopped growing after 20 s. One turn of 500 callers at that rate takes 14.7 s, so the wait is their queue. In virtual time, with the same callers for 30 s, each interactive caller committed 3 or 4 transfers (median 11.0 s, slowest 14.9 s). The guarantee is oldest first, not a latency. |
| Batches stay at half of their rate long after a fault | Real processes, 5 stores paused for 12 s, at 3,000 batch and 160 interactive transfers/s, once | Batches ran at 4,891 to 8,644/s for the 7 s in which their backlog drained, and then at the offered rate. `TestBatchesRecoverBesideOverloadedTransactions` passed at 2,000/s. The original rate, 10,165/s on separate machines, was not repeated. |

Two other suspicions were bugs: [expiring reservations](bugs/reservations-expire-early.md) and [cycles at a cold start](bugs/cold-start-waits-in-cycles.md).
