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

The effect below saturation was not compared directly. With the change, 30,000 transfers/s on 3 stores had 0.7 to 3.1% of the reads above 5 ms on five quiet hosts, and 29% on a contended one.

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

## A reader that writes its replies
Waking a connection's writer goroutine also wakes an idle thread. In a trial, a server's reader collected the replies that it produced, and wrote them itself if they were small and no read was pending.
Switches alternated that on running clusters, four periods of 0.4 s each. The figures are medians over the clusters, in µs for a transfer.

| Load | Clusters | Stores: before, after | Meta: before, after |
| --- | --- | --- | --- |
| 24 saturated stores | 6 | 412, 401 | 26, 23 |
| 3 stores at 30,000 transfers/s | 6 | 452, 451 | 57, 55 |
| 12 stores and 12 clients at 4,800 transfers/s, with 42 writes for a transfer | 3 | 2,816, 2,789 | 342, 322 |

The saturated rate rose by 1%. That does not pay for a second goroutine that may write to a socket, so it was not kept.

## What stands in the way
With the syncs above, 24 stores ran at 48,499, 50,535 and 54,690 transfers/s, alternately with 41,085, 48,307 and 48,306 of `469ac2b4`. That is 1.05 times, against a target of 1.3.
Interactive transfers on 3 stores ran at 67,149, 69,094 and 71,848 against 57,550, 67,115 and 65,877. Both runs included [the change of the read confirmation](bugs/slow-mode.md).

The target needs 30% less CPU time in all processes. Before the change, the stores' profile had sockets at 20%, the scheduler at 8%, the log at 8%, applying at 14% and scans at 5.5%, and no function outside the kernel above
3%. Fewer socket writes did not raise the rate, because the 4,096 callers then wait for the writes. Serving the fast path a frame at a time was not built: the workers' own cost is about 2% of that profile.

The comparison with PostgreSQL was repeated only on a machine whose host withheld 6 to 8 vCPUs, and says nothing about the target of 7 times. perkv committed 3,880, 3,369 and 3,324 transfers/s, and
PostgreSQL 1,432, 1,363 and 1,461: a sixteenth and a seventh of their [usual rates](client-cpu.md#against-postgresql). On that machine, `469ac2b4` had 3,909, 3,703 and 3,913, alternately with 3,702, 3,420 and 4,978.
