# Suspected starvation on hot keys that did not repeat

Each was run again, on a machine with a load average above 100 on 32 vCPUs. None broke a guarantee, and nothing was changed for them.

| Suspicion | Run | Result |
| --- | --- | --- |
| Ten wallets starve interactive transfers beside batches, for up to 9.7 s | Real processes, 500 callers of each API, 30 s, once | 34 interactive and 2,237 batch transfers/s, without an error. The slowest interactive one took 17.6 s, and the p99 stopped growing after 20 s. One turn of 500 callers at that rate takes 14.7 s, so the wait is their queue. |
| Batches stay at half of their rate long after a fault | Real processes, 5 stores paused for 12 s, at 3,000 batch and 160 interactive transfers/s, once | Batches ran at 4,891 to 8,644/s for the 7 s in which their backlog drained, and then at the offered rate. `TestBatchesRecoverBesideOverloadedTransactions` passed at 2,000/s. The original rate, 10,165/s on separate machines, was not repeated. |
| `TestHotPayerAndHotPayeesAllProgress` fails with 40 merchants | Virtual time, twice | Both passed, with a median of 533 ms against a limit of 1,500. Two runs do not exclude the earlier failure, one in 30. |
| The bound of `TestTenWalletsThatPayEachOtherMakeProgress`, raised from 500 ms to 1 s, hides a stall | Virtual time, 30 runs | Three exceeded 500 ms, the slowest with 679 ms. In four traced runs, 99% of the calls above 200 ms began in the first 200 ms, when 1,000 callers start together and no key has a rank. The bound stays at 1 s, below the load's 1.5 s, so starvation still fails it. |
