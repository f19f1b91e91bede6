# Syncs that release their processor

## Problem
With 24 saturated stores on one machine, `perf` put 5.5% of the stores' time into the Go runtime's monitor thread, which `pprof` does not sample. That thread takes a processor away from a
system call that lasts, and after each such event it polls every 20 µs for another 50 rounds. A store syncs its log 300 to 500 times a second, so the thread never slowed down.
Each poll is a timer interrupt, which is costly in a virtual machine, and preempts another thread. Until the thread acted, a store of two processors also ran on one.

## Options
Switches alternated the variants on one running cluster of an idle 32-core machine: 24 stores, 8 clients, 4,096 callers, three periods of 0.4 s each. The columns are four clusters, with
transfers/s and the stores' CPU time for a transfer in µs. Two more clusters, whose host withheld a sixth of the CPU time, are omitted; every variant that follows was ahead there too.

| Variant | 1 | 2 | 3 | 4 |
| --- | --- | --- | --- | --- |
| Unchanged | 38,687, 498 | 36,614, 531 | 40,528, 477 | 45,449, 424 |
| **The sync releases its processor first** | 43,031, 452 | 42,647, 430 | 46,594, 416 | 47,278, 421 |
| A timer slack of 1 ms for the monitor thread | 45,465, 410 | 40,283, 407 | 45,371, 386 | 49,978, 355 |
| The same for all threads | 45,965, 386 | 42,324, 383 | 46,635, 369 | 48,671, 366 |
| A slack of 0.25 ms for all threads | 45,712, 399 | 44,278, 402 | 42,248, 434 | 46,301, 419 |
| Syncs 4 ms apart | 45,555, 400 | 40,938, 423 | 44,487, 404 | 47,419, 382 |
| The chosen variant, with syncs 4 ms apart | 42,262, 446 | 41,133, 424 | 44,274, 409 | 51,301, 366 |

All gain about 11%, and they do not add up. The chosen one delays nothing. It uses two functions of the runtime through `go:linkname`, which Go has promised to keep.

A slack saves more CPU time, but setting it for one thread needs `CAP_SYS_NICE`, and the threads that the monitor starts inherit it. It would also let each read from the disk keep its processor
for up to 2 ms. For all threads it lengthens every timer, and the sleep of a thread that steals work.

## Without a gain
In six other clusters, with the median rate over that of the unchanged build:

| Variant | Rate | Remark |
| --- | --- | --- |
| Clients write at most every 3 ms | 0.98 | A fifth fewer writes |
| A client writes only after a response to its last write | 1.03 | An eighth fewer writes |
| Stores reply at most every 2 ms | 1.00 | |
| Oracle requests 3 ms apart | 0.99 | |
| One thread for each store | 1.00 | The stores take a quarter less CPU time, the clients a quarter more, and a quarter of the machine idles |
| `SCHED_BATCH` | 1.03 | |
| Proposals always 4 ms apart | 1.07 | Overlaps with the gain above, because it also makes syncs rarer |
| A store's writers do not yield before a write (the four clusters above) | 1.02, from 0.92 to 1.14 | A sixth more writes |
