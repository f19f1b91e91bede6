# Transport

## Problem
The cluster exchanges over a million small messages a second on one machine, and a transfer may cost 300 us of server
CPU in all. One call that has its own system calls and thread wake-ups costs about 40 us (first row below), so the
transport must share writes, and must not add timers, goroutine starts or copies to each call.

## Design
- Senders encode into the connection's buffer under one mutex, and a writer goroutine swaps that buffer with a second
  one. The same mutex guards the call table, so starting a call takes one lock.
- A call id is a sequence number and a slot index. The lookup needs no hash, and a late reply cannot match a new call.
- A blocked caller decodes its own reply, which keeps that work off the reader goroutine.
- A 25 ms sweep enforces timeouts, and runs only while an answer is due. Starting a call reads no clock, so a timeout
  fires up to 50 ms late.
- Blocking handlers run on a stack of idle goroutines. Methods that finish work have a separate budget.

## Yielding before a write
`go test -bench Call ./internal/transport`: a 100-byte echo over loopback TCP, client and server in one process,
GOMAXPROCS=4. The figures are microseconds of CPU for each call, from three alternating runs. The 32-core machine had a
load average of 20 to 30, so differences below about 30% are noise.

| Handler, callers | Write at once | Yield once below 16 KiB |
|---|---|---|
| blocking, 1 | 44, 44, 36 | 41, 50, 41 |
| blocking, 16 | 38, 40, 38 | 5.4, 8.5, 9.9 |
| blocking, 512 | 15, 12, 13 | 4.5, 8.5, 7.1 |
| inline, 1 | 46, 37, 42 | 27, 36, 47 |
| inline, 16 | 24, 21, 22 | 4.0, 7.0, 5.4 |
| inline, 512 | 7.7, 9.1, 8.0 | 6.3, 6.2, 5.0 |

With GOMAXPROCS=16 and one caller, the yield was slower: 40 to 50 against 31 to 43. It stays, because it saves a factor
of about four at moderate load. Without it, 16 callers cost nearly as much for each call as one. The likely cause: the
writer that a sender wakes runs next on that processor, ahead of the other senders, and so writes a single frame.

Rejected: yielding up to four times while the buffer grows. At GOMAXPROCS=8 with 512 callers it gave 10.8, 10.6, 8.2
against 9.7, 10.2, 10.9 (blocking) and 5.0, 8.0, 4.5 against 7.6, 8.4, 7.5 (inline), and no change with 16 callers.
That is not a clear gain, and each yield adds a pass through the global run queue to the latency of a saturated node.

## Remaining cost
With GOMAXPROCS=1 and 512 callers (one run), a call costs 1.1 us inline, 2.0 us with a blocking handler and 0.9 us
through the local server, and a one-way message costs 0.2 us. With 8 processors, the remote calls cost 7.5 to 11 us.
Most of the cost on a real node is therefore the hand-off between cores and not the encoding, which favors `ServeInline`
and `StartCall` over a goroutine for each request.

## Liveness
- Silence is counted in sweeps (24) and not in elapsed time, so a paused process counts one sweep for the whole pause.
  A benchmark with 512 callers that was stopped with SIGSTOP for 3 s had no failed call.
- Progress of the local write is no evidence for or against the peer: the kernel accepts megabytes at once, and then
  drains them invisibly while the ping waits behind them. The server instead sends a pong every 100 ms for as long as
  it receives bytes. `TestSlowLinkIsNotMistakenForSilence` echoes 8 MiB at 128 KiB/s.
- One-way messages also make an answer due. A silent connection is replaced, so recovery does not wait for TCP's
  retransmission backoff. The dial interval runs from the start of the previous dial, so a dial that timed out is
  repeated at once.
- A peer that is down and unused for 3 s forgets its error. Otherwise the first call after a long idle period would
  fail although the server is back.

## Cluster id after the handshake
A process may learn its cluster id after it has connected. Reconnecting would fail the calls in flight, so the pool
sends the new id in a control frame, and the server checks the id of every frame with one atomic load.

## System calls without the scheduler
A write on loopback runs the peer's receive path. Our reading of the runtime is that this lasts long enough for it to hand the
processor to another thread. The sockets never block, so on Linux they are read and written with `RawSyscall` (`df21e20`). Three
alternating pairs of the wallet mix on 32 vCPUs; the host was contended in the first:

| Calls | Closed loop, transfers/s | Server CPU, µs | At 40,000/s: transfer p99, ms | Read p99, ms |
| --- | --- | --- | --- | --- |
| Through package `net` | 60,349, 69,129, 71,953 | 302, 284, 277 | 105, 34, 27 | 29, 9.8, 7.8 |
| Direct (kept) | 70,072, 74,258, 73,154 | 276, 267, 273 | 31, 25, 24 | 8.2, 6.9, 5.8 |

A store's asynchronous calls to its own ranges went through TCP too, and now use a pipe (`f547892`). That was measured only together
with another change, and [showed no gain](single-machine.md#less-allocation-gained-nothing).
